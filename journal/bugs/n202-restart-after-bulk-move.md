# N202: nodes that were killed after a bulk move or delete never started again

**Found by** a tester (a model). With the account at 55%, it moved all mailboxes twice and killed the nodes. Every start ended with `OutOfMemoryError`.

**Cause.** All shards loaded at once. The source's snapshot and the destination's log both had the mailboxes, so a start needed the sum of each shard's peak.

**Fix.** `CatchUpOrder`: a replica that catches up may grow by only its part of an eighth of the heap while another is at an earlier time. A snapshot has the time of the first entry after it.
The node thus repeats sums that it has held before. This needs no new stored data, so it also starts directories of 0.7.0, and it covers a node that was down during the move.

| Rejected, without being built | Why |
|---|---|
| Keep a shard's peak charged until its snapshot is replaced | It does nothing for existing directories, and a bulk move at 55% would wait for about ten snapshots. |
| Load one shard after another | The destination may come first. |
| Load in parallel, and unload at the limit | A replica that must unload may already lead. |

**Test.** `ReplicaHeapTest.restartAfterABulkMoveOrDelete…`: two of its four cases reached 108 and 111% before.

**Cost.** On a node with several loops and more state than an eighth of its heap, snapshots load one after another. That was not measured. A shard without a quorum delays the others by 5 s.

**Limit.** A paused node counts as catching up only after 2 s.
