# N293: a withdrawn hand-over kept holding alarms

**Found by** a tester (a model). The successor had called `getLastSequence` before the hand-over, so the documented withdrawal (that call again, and `close`) ended nothing.

**Cause.** Only the close of a channel that was newer than the hand-over ended it, because an older one can belong to an earlier instance.

**Fix.** Opening the channel again after the hand-over shows that it is the successor's (`HandOver.recordOpening`).

**Test.** `ClosedSenderTest.closeOfASuccessorThatWasOpenedAgainWithdrawsTheHandOver`.
