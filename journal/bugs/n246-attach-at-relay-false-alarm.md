# N246: an attach at a relay raised an unmarked false alarm downstream

**Found by** two testers (models), with a buffered device behind a relay that got a new group or new params.

**Cause.** The operation released the stage, which moved the relay's time past the device's. Only the released messages had a mark, and the promises to other destinations had none.

**Fix.** [Marks as intervals](../design/mark-intervals.md). A replacement or `setParams` with `immediate` no longer releases the stage at all, since the new code takes the backlog anyway.

**Test.** `MarkIntervalTest.attachThatReleasesTheStageOfARelayMarksTheAlarmDownstream`.
