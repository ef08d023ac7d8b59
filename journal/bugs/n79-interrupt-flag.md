# N79 and K54: an interrupt reached the runs of other groups

A tester (a model) found that groups counted 41 to 55 of 800 messages beside a group that set its interrupt flag.

**Cause.** `RunMonitor` cleared the flag only after its own stop request. The end of a run also lacked a fence between its write
of the run id and its read of that request (K54).

**Fix.** The end of each run has the fence and clears the flag.

**Test.** `JavaIsolationTest.interruptFlagEndsWithItsRun`. It failed without the fix, as did the reproduction on node processes;
both pass with it. The race of K54 was never observed, and has no test.
