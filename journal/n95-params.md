# Cyclic params of two groups, and the order of a `Set`

Both were found by a tester (a model).

**Fixed.** One cyclic value in the params of two groups of a call failed with `INTERNAL`. The arguments are encoded as one value, and each group's params were cut out with references that led
outside them. `NestedValues` now copies the objects that they refer to. The test is `definitions/cyclic-params.js` in `HandlerModulesTest`.

**Open.** `attachGroup` and `createMailbox` report no conflict for params that differ only in the order of a `Set` or `Map`, and keep the old order. No fix was built. Comparing the order would break the repetition of Java programs
that use `Set.of`, whose order differs between JVMs, and a node cannot tell such a set from an ordered one. The expected failure is `HandlerModulesTest.paramsWithAnotherSetOrderConflict`.
