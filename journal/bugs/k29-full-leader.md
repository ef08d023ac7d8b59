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

**Message pages.** On real processes, the case with the restart still failed in 4 of 5 runs: the follower went from 45 MiB to no free byte, and stayed full after the drain. About 100 simulated variants had not shown it, because
pages take no space on a simulated disk. The check counted compressed bytes of log, and the pages of those entries are up to four times as large. It now counts five times the log. Page files also leave the last half of the reserve alone
until twice the memory budget is used (`NodePageAllocatorTest.usesTwiceTheBudgetBeforeTheLastFreeBytesOfTheDisk`). The cost is that a shard waits for its other follower in more cases.

**Still open.** Up to a window of entries is sent regardless, so that acknowledgements can drain a backlog on three full disks. A follower from which another program has taken nearly every byte can thus reach 0, and then needs free space or a restart.
