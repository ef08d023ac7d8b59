# N249: a lagging mailbox dropped the mark of a false alarm

**Found by** a tester (a model). A device behind a relay was blocked while the hub waited for another input.

**Cause.** When the hub caught up, the relay no longer reported the mark.

**Fix.** [Marks as intervals](../design/mark-intervals.md).

**Test.** `MarkIntervalTest.laggingHubKeepsTheMarkOfABlockUpstream`, also with a move, and `hubThatHasNotAskedGetsTheMarkWithTheNextMessage`.
