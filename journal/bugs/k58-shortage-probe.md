# A node with a shortage still got new mailboxes

Found by a tester (a model). The directory took 2 s of silence for free space, and that time included the wait behind other shards' probes.

**First fix.** The time starts when the probe is sent, and a silent shard keeps its last refusal. A shard that had never refused this directory leader
still counted as having space, on the guess that a creation for an unavailable shard must be logged to wait for its return.

**Second fix.** The guess was wrong, because callers retry `UNAVAILABLE`. Silence now gives that refusal. The probe stays open, so a shard that always needs over 2 s
still gets mailboxes.

**Test.** `CreationShortageTest`: `ownerThatStopsAnsweringDuringAShortageGetsNoNewMailbox` and `ownerWhoseFirstRefusalIsLateGetsNoNewMailbox`.

**Cost.** A creation whose shard stays down until the caller's timeout no longer happens afterwards.

**Limit.** A confirmation of space was valid for 1 s, so the creations of that second could exceed the limit. With [the heap account](../design/heap-account.md), it reserves a number of bytes.
