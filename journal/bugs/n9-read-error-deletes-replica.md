# A read error deleted an intact replica

**Found by.** A tester (a model), on real processes.

**Symptom.** One injected `ENFILE` on each node, at the first `open` of a snapshot, deleted all three replicas of a shard.

**Cause.** The applier took every `IOException` for damage. `StateFile` made the same mistake, and started without the saved
revocations or cluster contact.

**Fix.** Only a failed verification throws `DamagedFileException`, and only that discards data. Any other error stops the node. A
leader that cannot read applied data still replaces it from its state in memory.

**Test.** `StorageFaultTest.replicasKeepTheirDataIfOpeningASnapshotFails` and `NodeStartTest.nodeExitsIfItCannotReadItsMetadata`.

**Cost.** A node with a permanently unreadable sector stops at each start, until its disk is replaced.
