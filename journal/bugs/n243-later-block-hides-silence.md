# N243: a later block hid an earlier silence

**Found by** a tester (a model). A device left its gateway and was silent for 4 s. The gateway was blocked afterwards, while the mailbox lagged, and no alarm ran.

**Cause.** Blocked time had no start, so it also postponed a timer that had been due before it.

**Fix.** [Marks as intervals](../design/mark-intervals.md). A staged postponement is no message, so it delays no `waitUntilHandled` or attach.

**Test.** `BlockIntervalTest`.
