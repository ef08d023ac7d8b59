# N296: each move restarted the wait of `maxLagMs`

**Found by** a tester (a model). A message behind a dead device's relay was unhandled after 108 s, for a limit of 25 s.

**Cause.** The leader counted that wait in its memory.

**Fix.** `Depart` carries the counts (`PendingWaits`). A failover still restarts them from the last move.

**Test.** `OperationWaitTest.movesDoNotRestartTheWaitForARelay`.
