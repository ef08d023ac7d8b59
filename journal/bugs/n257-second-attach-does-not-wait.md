# N257: a second attach did not wait for delayed messages

**Found by** a tester (a model). It returned at once, and the watchdog expired with `'outage'`.

**Cause.** One start time in the leader's memory served all operations of a mailbox. Three lists said which operations follow the stage, and the applier released all of it, also the messages that came after the call.

**Fix.** One switch orders the operations (`StageApplier.getOrder`). Each waits for the messages that were staged at its arrival, with a start time of its own, which a move carries (`OperationWaits`). Only a timeout logs `ReleaseStage`. An attach to a hot mailbox therefore no longer waits for 8 s and then marks its timers.

**Test.** `OperationWaitTest`.

**Limit.** A failover restarts the wait. The resume token could not hold its start, because a change's ticket uses it.
