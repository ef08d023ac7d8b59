# A leader with a full disk refused sends although its followers had space

| | |
|---|---|
| Found by | An earlier check by a model |
| Symptom | `DISK_FULL` until space was freed |
| Cause | Nothing made it resign. |
| Fix | `EligibilityCheck` hands the shard over after 7 s if both followers have space. A leader withholds entries from a voter that has used half of its reserve, while the others form a quorum. |
| Test | `IneligibleNodeTest`: `leaderWithFullDiskResignsUntilItHasSpace`, `fullFollowerKeepsItsReserveAndCatchesUpOnceTheBacklogHasDrained` and `fullFollowerStoresEntriesIfTheQuorumNeedsIt` |
| Cost | Such a shard has two current replicas, which `status` reports, and its leader writes a snapshot each minute. If one of the two fails, the shard waits unless the full follower has space to catch up. |

**Failed attempt.** `EligibilityCheck` transferred leadership after 7 s, and the full node declined its return. A tester (a model) showed that this
removed the only backpressure: the new leader accepted sends, and the full node stored them as a follower. Its 300 MiB disk went from 90 MiB free to 0 bytes,
and its log was still stalled 75 s after the backlog had drained. The handover was undone. A fix must first stop replication to a full follower.

**Why snapshots.** A follower that was filled by a backlog frees its disk only when it learns that the backlog is gone, and the entries that say so follow
all those that it has no space for. The leader therefore offers it each new snapshot that fits twice. That also fixes the part of K30 in which such a follower
stayed full.

**Gaps.** Two testers (models) showed on disks of 300 MiB that a follower below a quarter of its reserve accepted no snapshot, however small, and so stayed full. A segment's overshoot got it
there, and so did a restart of the other follower, which released all withheld entries. A download may now use half of whatever is free, and entries that cannot fit stay withheld even if the quorum needs them.
The shard then waits for the other follower or for space. Two more cases of the same test show both.

**Still open.** On real processes, the case with the restart then passed once and failed once: the follower went from 45 MiB to no free byte within 2 s, and stayed full after the drain. The cause was not traced, and no
test shows it. The check counts compressed bytes of log, whereas message pages are not compressed, and a new leader streams until its first tick. Restarting the full node ended that state in an earlier run.

About 100 variants of the restart case of `IneligibleNodeTest`, with other message sizes, counts and free space, did not reproduce it. Message pages take no space on a simulated disk. A follower that had
space when the other one stopped often reached 0 bytes for a moment, but none stayed there. Another trigger did leave a follower at 0 bytes 150 s after the drain: with 200 KiB free, ten messages of
20,000 bytes filled it before the other follower stopped. That case was not traced either, and has no test.
