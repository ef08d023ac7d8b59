# N89: Java classes were initialized in alphabetical order

A tester (a model) found that a limit was 0.0 instead of 1.5 when the constants of two classes refer to each other.

**Cause.** The class that is initialized first decides the values in a cycle, and the names were sorted.

**Fix.** Classes are initialized in the order of their first reference, and all before the snapshot of the constants.

**Rejected.** Initializing at the first use, as plain Java does: the values would depend on which message a worker gets first.

**Still open.** A second tester (a model) showed that a reference in a branch that never runs also decides the order.
`JavaJarTest.referenceThatNeverRunsDoesNotChangeAConstant` is the expected failure.

**Test.** `JavaJarTest.classesAreInitializedInTheOrderOfTheirUse`. It failed without the fix, and passes with it,
as does the tester's script.
