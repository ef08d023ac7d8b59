# A forced delete overtook a detach

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | After `ctx.detachGroup` and a forced `ctx.deleteMailbox` of the same mailbox, the output of `onDetach` never arrived, and nothing reported that. |
| Cause | The effect ends when the detach begins. |
| Fix | The target records which outbox began each detach (`EffectDetach`). A forced delete from that outbox first waits until the group is gone and its effects are done (`DetachWait`). |
| Test | `DetachEffectTest` |
| Cost | One more round trip for each forced delete effect, and one stored list per mailbox. That effect and the later ones wait for the group's backlog. |

Only a forced delete loses anything by overtaking. A later send lies beyond the detach offset, an attach and a delete without force wait already,
a move takes the detach along, and a forced detach is meant to interrupt.

The delete must still end. If the group is suspended, paused by its dead letters, or makes no progress for 30 s, the source gets the dead letter `detachGroup NAME`,
in the entry that binds the delete to its target, and the delete proceeds. Refusing the delete instead would have left handlers unable to remove a broken mailbox.

The deletion's own 30 s first included that wait, so a slow deletion after a long detach became a dead letter. A tester (a model) found this (`longDetachDoesNotCountAsAStallOfTheDeletion`).

A mailbox's own deletion delays all its later effects, including those of `onDetach`, so waiting in place would deadlock. It moves to the end of the outbox every 100 ms instead (`RequeueControl`).
A tester (a model) found that 1,000 such deletions then took 100 ms each, so that command also drops the repeats of the deletion and of the detach (`repeatedOwnDeletionsDoNotDelayEachOther`).
It then waited for an output to a full or unreachable mailbox without a timeout, where 0.5.0 had deleted the mailbox at once. Once it has been requeued, the sends that a destination has not acknowledged for 30 s
now become dead letters, which the deletion discards (`ownDeletionInterruptsADetachWhoseOutputIsStuck`). The outbox records the requeuing, because sends that precede the deletion must still be awaited without a limit.
If its group is suspended, the dead letter would be deleted with the mailbox, so there is none. A detach that began on 0.5.0 has no record, and is not awaited.

`suspensionMakesTheEffectADeadLetterAndKeepsTheDetach` required a dead letter without any delete. No document promises that, and it needs the wait of the failed attempt.
`suspensionKeepsTheDetachAndFailsATransitiveWait` and `forcedDeleteOfASuspendedGroupMakesTheDetachADeadLetter` replace it.

## A full destination lost the output

A model read in the code that this timeout also ended the wait for a destination that only has a full backlog. The simulator confirmed it: the output of `onDetach` was discarded without a report.
The timeout now restarts while the destination refuses with `BACKLOG_FULL` (`BlockedDetachOutputTest`). The deletion waits that long, as it does for a send that precedes it.
If the mailbox's own backlog is full too, the two may be waiting for each other, and the timeout still applies. So it does for a destination that is unreachable or has a full disk.

## The failed attempt

The effect waited for the removal of the group, and also for the group's effects if a forced delete of that mailbox was queued.
A tester (a model) then found three regressions from 0.5.0, and a gap:

- A second detach effect for the same group always ran after the removal, and became a dead letter with `GROUP_NOT_FOUND`
  (`repeatedDetachOfADetachingGroupSucceeds`).
- A forced detach effect after an unforced one no longer interrupted the backlog (`forcedDetachInterruptsTheBacklogOfADetachingGroup`).
- An acyclic pipeline deadlocked for 30 s. A relay detached its producer's group, and the effect delayed the relay's later sends.
  Backpressure then paused the group that the effect waited for.
- The output was still lost if the target was the handler's own mailbox, or if a later run committed the delete after the detach had begun.

Two other fixes were rejected. With `awaitResult`, a suspension would cancel the detach. Always waiting for the group's effects
would deadlock two groups that detach each other.
