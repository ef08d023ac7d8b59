# N294: `deleteMailbox` timed out behind a staged message

**Found by** a tester (a model). It failed for as long as a buffered device was awaited.

**Cause.** Its preparation waited for the stage, which only the later steps would have released.

**Fix.** The preparation waits like an attach, for up to 8 s ([N257](n257-second-attach-does-not-wait.md)). Releasing at once would mark timers although the deletion may still be refused.

**Test.** `OperationWaitTest.deletionDoesNotWaitForAnAbsentSender`.
