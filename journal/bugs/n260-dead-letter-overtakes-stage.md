# N260: a replayed dead letter overtook staged messages

**Found by** a tester (a model). A reading failed again, although its calibration had been acknowledged.

**Cause.** `ReplayDeadLetters` was in neither list of the operations that follow the stage.

**Fix.** That of [N257](n257-second-attach-does-not-wait.md).

**Test.** `OperationWaitTest.replayedDeadLetterFollowsTheStagedMessages`.
