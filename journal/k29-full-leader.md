# A leader with a full disk refused sends although its followers had space

| | |
|---|---|
| Found by | An earlier check by a model |
| Symptom | `DISK_FULL` until space was freed |
| Cause | Nothing made it resign. |
| Fix | `EligibilityCheck` transfers leadership once two voters confirm that they can work. The preferred node declines its return while it is full. `status` now also names a full follower. |
| Test | `IneligibleNodeTest.leaderWithFullDiskResignsUntilItHasSpace` |
| Cost | A creation that names the full machine fails with `DISK_FULL`, as a move does. |

The leader waits about 7 s because idle followers read their free space only every 5 s. An election among disks without a free byte could leave the shard with no leader.
