# Later effects overtook a detach

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | After `ctx.detachGroup` and a forced `ctx.deleteMailbox` of the same mailbox, the output of `onDetach` never arrived, and nothing reported that. |
| Cause | The effect ended when the detach began. |
| Fix | The effect then waits for the removal of the group (`Operation.AwaitDetach`). If a forced delete of that mailbox is queued, it also waits for the group's effects. |
| Test | `DetachEffectTest` |
| Cost | Later effects wait for the group's backlog. A suspension, or 30 s without progress, makes the effect a dead letter with `inDoubt`. |

Two simpler fixes were rejected. With `awaitResult`, a suspension would cancel the detach. Always waiting for the group's effects
would deadlock two groups that detach each other. For the same reason, a group that detaches itself is exempt from its outbox limit meanwhile.
