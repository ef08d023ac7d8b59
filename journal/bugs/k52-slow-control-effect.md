# A slow control effect delayed those of other groups

| | |
|---|---|
| Found by | An earlier review listed it. |
| Symptom | While one group's creation or move waited for an unavailable shard, no other group of the mailbox could create, move, attach, detach or delete, and their later sends waited too. |
| Cause | An outbox stored the request sequence and the target of only one running control effect. |
| Fix | After 1 s, a running effect that delays an independent one moves to a stored list, with its sequence and target. The order within a group and on a target is unchanged. |
| Test | `EffectOrderTest.controlEffectPassesTheRunningCreationOfAnotherGroup` and the two tests after it |
| Cost | One log entry per such effect. The others still wait for that second. |

A target remembers only the last request of an outbox. That still suffices, because effects on one target never overlap, and each gets its sequence when it starts.
Starting all independent effects at once would need a log entry for each. The list holds 16 effects, and takes none that a forced recovery may repeat.
