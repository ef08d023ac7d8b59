# Cyclic params of two groups, and the order of a `Set`

Both were found by a tester (a model).

**Cyclic params.** One cyclic value in the params of two groups of a call failed with `INTERNAL`. The arguments are encoded as one value, and each group's params were cut out with references that led
outside them. `NestedValues` now copies the objects that they refer to. The test is `definitions/cyclic-params.js` in `HandlerModulesTest`.

**Order.** `attachGroup` and `createMailbox` reported no conflict for params that differ only in the order of a `Set` or `Map`, and kept the old order. The order was ignored because that of Java's `Set.of` differs between JVMs,
and a node cannot tell such a set from an ordered one. The caller can, so a `GroupSpec` now says whether its params are ordered: always in JavaScript, and in Java if each set is sequenced. Log entries of earlier formats lack the flag, and apply as before.

Sorting unordered sets in the Java client was rejected, because a rerun would then conflict with the groups that 0.5.0 attached. The creation of a mailbox of 0.5.0 recorded no order, so repeating it accepts any.
The tests are `HandlerModulesTest.paramsWithAnotherSetOrderConflict` and `GroupOperationsTest.orderOfParamsConflictsUnlessASetHasNoDefinedOrder`.
