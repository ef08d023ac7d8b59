# N301: A failed run's change of Array.prototype was blamed on the next

Found by a tester (a model) in 0.7.0. Only a completed run checked the prototype. It is now also restored after a run that threw or was stopped, and checked after the evaluation of code. See [N300](n300-array-iterator.md).

**Test.** `SharedStateTest.changeOfArrayPrototypeFailsOnlyItsGroup`.
