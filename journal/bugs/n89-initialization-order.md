# N89: Java classes were initialized in alphabetical order

A tester (a model) found that a limit was 0.0 instead of 1.5 when the constants of two classes refer to each other.

**Cause.** The class that is initialized first decides the values in a cycle, and the names were sorted.

**Fix.** Classes are initialized in the order of their first reference, and all before the snapshot of the constants.

**Rejected.** Initializing at the first use, as plain Java does: the values would depend on which message a worker gets first.

**A regression.** A second tester (a model) showed that a reference in a branch that never runs also decided the order. `InitializationOrder` now follows the bytecode of the initializers.
If starting a cycle at the referenced class would read another class's field before its assignment, it starts at a class of the cycle for which that does not happen.
The test is `JavaJarTest.referenceThatNeverRunsDoesNotChangeAConstant`. The analysis does not resolve overrides or inherited members, and keeps the order of first reference if every start reads such a field.
A program that reads the default value in plain Java, which is a bug there, can now get the assigned one.

**Test.** `JavaJarTest.classesAreInitializedInTheOrderOfTheirUse`. It failed without the fix, and passes with it,
as does the tester's script.
