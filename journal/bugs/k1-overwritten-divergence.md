# A snapshot overwrote a second history

**Found by.** Known from earlier work.

**Symptom.** A follower whose differing entries preceded the leader's stored log installed a snapshot, and nothing reported the
loss.

**Cause.** Only appends were compared.

**Fix.** A snapshot lists the starts of its last 16 terms. A follower whose last committed term contradicts them stops the shard.

**Second fix.** Sixteen terms pass quickly while a member is away and the others keep failing. The list now also keeps every term that some member
may lack, up to 4,096, and shrinks again when all have caught up.

**Third fix.** Histories can also split within one term, if a leader is restored with its memory. A snapshot now keeps the digests of some entries (`DigestSamples`): for each power of two, the first multiple after the index that all members
have, and the last multiple of all. The leader and a returning member therefore have an index in common, even if both have compacted their logs. `SnapshotDivergenceTest` builds the two logs directly, because the simulator cannot restore
the memory of a process.

**Fourth fix.** A replica that had been replaced meanwhile was deleted without a comparison, so a spare machine hid the split. A replica that learns of its removal from outside its log now asks the voters for their terms.
It deletes itself only if those agree with its last committed term. Otherwise it stops, keeps its data and logs the error. The shard stops too once it adds that node again, as its plan normally demands
(`replacedReplicaKeepsItsHistoryAndStopsTheShardWhenItIsAddedAgain`). Letting a node that is no member stop the shard was rejected: any old directory could then do so.

**On real processes.** Two of three nodes returned to old disks with `--trust-disks`, and took 30 MB of messages. The third's return stopped the shards, both at once and after a fourth machine had replaced it.

**Limits.** The common index can precede the split if the member had more common entries than the leader knew, and few others (`divergenceOfOneEntryIsDetected`, an expected failure). Only a digest of every entry would end that. A replaced replica compares only terms, and only the last 16. All this needs faults outside the fault model.

**Test.** The cases of `DivergenceTest` with 2,000 entries, and `replicasStopIfTheirHistoriesDivergedMoreThan16TermsAgo`.

**Cost.** About 400 bytes in each saved replica state, and about 12 more for each election that a member has missed. A removed replica stays until a voter has answered.
