# A leader with a full disk refused sends although its followers had space

| | |
|---|---|
| Found by | An earlier check by a model |
| Symptom | `DISK_FULL` until space was freed |
| Cause | Nothing made it resign. |
| Status | Open. `status` now also names a full follower. |
| Test | `IneligibleNodeTest.leaderWithFullDiskResignsUntilItHasSpace`, an expected failure |

**Failed attempt.** `EligibilityCheck` transferred leadership after 7 s, and the full node declined its return. A tester (a model) showed that this
removed the only backpressure: the new leader accepted sends, and the full node stored them as a follower. Its 300 MiB disk went from 90 MiB free to 0 bytes,
and its log was still stalled 75 s after the backlog had drained. The handover was undone. A fix must first stop replication to a full follower.
