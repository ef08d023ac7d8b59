# A cancelled detach made the next group read released events

| | |
|---|---|
| Found by | Two testers (models) |
| Symptom | A group handled other mailboxes' messages, or each leader halted, also after a restart. |
| Cause | While its only group detaches, a mailbox counts the events that subscribers acknowledge, to keep them for the next group. A suspension cancelled the detach and left that count. The next attach subtracted it from a later offset. |
| Fix | The cancellation clears the count. `RetentionRepair` corrects stored counts and cursors at the upgrade. Until then, neither the replay of the log nor a new leader reads a released event. |
| Test | `GroupLifecycleTest`, `EarlierFormatTest` |
| Cost | None |

The repair cannot undo runs that 0.5.0 committed. Nor can it recognize a stale count if the detached group is gone and a slow subscription still holds
all the events: the next group then repeats those messages of its own mailbox. A detach that succeeded leaves the same state, in which the next group must get them.
`GroupLifecycleTest.migrationDropsKeptEventsThatASlowSubscriptionStillHolds` shows this, and is expected to fail.

The random workload rarely had a slow group, a failure and a subscriber in one mailbox. 30% of the seeds now end with such a phase, and
`LifecycleChecker` examines the state after each failed run. Without the fixes, 20 of 559 seeds failed: 8 with this bug, and the others with
a [failed detach](n5-failed-detach.md) or a [dropped migration](n78-dropped-migration.md).

Reading the other effects of a detach showed that a group missed `onArrival` and `onFailover` while its detach was pending, even if that was then
cancelled. The event is now added, and a later first group skips it (`IncompleteOperationTest.arrivalDuringADetachRunsOnlyIfThatIsCancelled`).
