# A snapshot overwrote a second history

**Found by.** Known from earlier work.

**Symptom.** A follower whose differing entries preceded the leader's stored log installed a snapshot, and nothing reported the
loss.

**Cause.** Only appends were compared.

**Fix.** A snapshot lists the starts of its last 16 terms. A follower whose last committed term contradicts them stops the shard.

**Second fix.** Sixteen terms pass quickly while a member is away and the others keep failing. The list now also keeps every term that some member
may lack, up to 4,096, and shrinks again when all have caught up.

**Limits.** It misses histories that split within one term, which needs a leader that is restored with its memory. A replica that was replaced meanwhile is
deleted without a comparison. Both need faults outside the fault model, and neither was attempted. `SnapshotDivergenceTest.divergenceWithinOneTermIsDetected` shows the first,
and is expected to fail. It builds the two logs directly, because the simulator cannot restore the memory of a process.

**Test.** The cases of `DivergenceTest` with 2,000 entries, and `replicasStopIfTheirHistoriesDivergedMoreThan16TermsAgo`.

**Cost.** About 200 bytes in each saved replica state, and about 12 more for each election that a member has missed.
