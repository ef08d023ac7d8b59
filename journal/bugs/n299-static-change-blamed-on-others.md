# N299: A failed run's static change suspended other groups

Found by a tester (a model) in 0.7.0. A handler counted in a static field and threw. The next commit of a healthy group failed for it.

**Cause.** A failed run reaches no commit, and its classes were kept. See [N268](n268-static-change-reaches-others.md).

**Fix.** The constants are also compared after a run that threw or was stopped. A change discards the classes, and the run keeps its own error.

**Test.** `SharedStateTest.changeOfAStaticFieldFailsOnlyItsGroup`.

**Cost.** After each such run, the groups of that code on that thread load new classes and repeat their uncommitted runs.
