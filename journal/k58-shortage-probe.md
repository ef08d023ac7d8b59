# A node with a shortage still got new mailboxes

Found by a tester (a model). The directory took 2 s of silence for free space, and that time included the wait behind other shards' probes.

**Fix.** The time starts when the probe is sent, and a silent shard keeps its last refusal. A shard that has never refused this directory leader
still counts as having space, because a creation for an unavailable shard must wait for its return.

**Test.** `CreationShortageTest.ownerThatStopsAnsweringDuringAShortageGetsNoNewMailbox`. The wide bulk creation has none.
