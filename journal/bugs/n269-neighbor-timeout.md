# N269: A neighbor's long run gave a backlog to later params

Found by a tester (a model) in 0.7.0. A group that threw for a malformed message handled its remaining backlog with the params of a later `setParams`.

**Cause.** `LanePolicy.hasTimedOut` inferred a timeout from the duration of the whole batch, and from any destructive code in it.

**Fix.** The worker reports in `TaskResult.Failed.wasStopped` whether that task timed out, exhausted the memory or ended the worker.

**Test.** `FaultyGroupTest.throwingGroupKeepsItsBacklogBesideLoopsOfItsCode`, `LoadLimitTest`.

**Cost.** Two bytes per failure.
