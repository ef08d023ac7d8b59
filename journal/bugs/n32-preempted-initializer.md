# N32: a preemption in a static initializer broke a correct group

A tester (a model) found that a group with a table or library that takes 0.1 s to initialize was suspended with
`NoClassDefFoundError`, or skipped every message.

**Cause.** The preemption threw inside the initializer. The JVM then marks the class as erroneous for ever, and retries used the
same class loader.

**Fix.** Classes whose initialization fails are never used again, as in [N33](n33-partial-cache.md). New classes may exceed their
time slices by 1 s in total, at most once in 10 s for each code and thread (`InitializationBudget`).

**Rejected.** Discarding alone: an initialization above 25 ms would never finish in a preemptive lane, so the group would change
lanes at every batch. Omitting the checks in `<clinit>`: its callees still have them.

**Cost.** Looping code with library state can delay its lane by 1 s in every 10 s, instead of 25 ms.

**Test.** `JavaIsolationTest.preemptedInitializerRunsAgain`. It failed without the fix, as did the reproduction on node processes;
both pass with it.
