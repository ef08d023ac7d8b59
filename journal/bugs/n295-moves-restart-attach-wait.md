# N295: each move restarted the wait of an attach

**Found by** a tester (a model). With a move every 3 s, the attach timed out after 40 s.

**Cause.** The start of the wait was in the leader's memory.

**Fix.** That of [N257](n257-second-attach-does-not-wait.md).

**Test.** `OperationWaitTest.movesDoNotRestartTheWaitOfAnAttach`.
