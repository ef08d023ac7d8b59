# N207: ticks behind a suspended group grew without bound

**Found by** a tester (a model). Repeating timers beside one suspended group or unread message halted all nodes after 220 s.

**Cause.** Each tick is an event that the slowest cursor retains, and no limit applied to ticks.

**Fix.** A tick waits while the backlog is at its limit and its last 16 events are ticks. Without that allowance, a full backlog would also have hidden the alarm of a watchdog. See [the design](../design/heap-admission.md).

**Test.** `GrowthAdmissionTest.ticksBehindASuspendedGroupStopAtTheBacklogLimit`.

**Cost.** At the limit, the timers of the mailbox's healthy groups wait too, as its messages do.
