# N300: An assigned array iterator broke a worker for all groups

Found by a tester (a model) in 0.7.0. After one run assigned `Array.prototype[Symbol.iterator]`, every group of the worker was suspended.

**Cause.** The repair used `Object.assign`, whose replacement spreads its arguments with the broken iterator.

**Fix.** It assigns directly, and precedes the state guard, which iterates too. If the property was also made read-only, the isolate is discarded.

**Test.** `SharedStateTest.changeOfArrayPrototypeFailsOnlyItsGroup`.
