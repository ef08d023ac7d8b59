# Later effects overtake a detach

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | After `ctx.detachGroup` and a forced `ctx.deleteMailbox` of the same mailbox, the output of `onDetach` never arrives, and nothing reports that. |
| Cause | The effect ends when the detach begins. |
| Fix | None: the bug is open. One attempt was reverted. |
| Test | `DetachEffectTest.laterEffectWaitsForTheDetachAndItsOutputs` and `suspensionMakesTheEffectADeadLetterAndKeepsTheDetach` are expected to fail. |
| Workaround | Delete without `force`. |

## The failed attempt

The effect waited for the removal of the group, and also for the group's effects if a forced delete of that mailbox was queued.
A tester (a model) then found three regressions from 0.5.0, and a gap:

- A second detach effect for the same group always ran after the removal, and became a dead letter with `GROUP_NOT_FOUND`
  (`repeatedDetachOfADetachingGroupSucceeds`).
- A forced detach effect after an unforced one no longer interrupted the backlog (`forcedDetachInterruptsTheBacklogOfADetachingGroup`).
- An acyclic pipeline deadlocked for 30 s. A relay detached its producer's group, and the effect delayed the relay's later sends.
  Backpressure then paused the group that the effect waited for. This has no test.
- The output was still lost if the target was the handler's own mailbox, or if a later run committed the delete after the detach had begun.

Two other fixes were rejected. With `awaitResult`, a suspension would cancel the detach. Always waiting for the group's effects
would deadlock two groups that detach each other. Making only the forced delete wait has not been tried.
