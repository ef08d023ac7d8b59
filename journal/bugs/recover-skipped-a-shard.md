# `recover` skipped a shard whose leader had outlived its followers

**Found by.** `RepeatedEffectTest`, after the replicas' layout changed. In 0.6.0 the test fails with the same symptom for 1 of 24 seeds.

**Symptom.** `recover --accept-data-loss`, started right after the loss of two machines, failed with "made no progress".

**Cause.** It selected the shards that had no leader in some poll of its first 6 s. A poll takes 2 s if a node is down, and 4 s in the failing run, whose catalog had lost its quorum.
The polls ended after 0, 2.3 and 6.3 s, and only the third showed that two leaders had stepped down. The reconciliation then waited for their shards.

**Fix.** It also selects a shard whose leader lacks a majority. As before, a shard that has a leader at the end of a stage is not touched.

**Cost.** `recover` waits for one stage of 6 s if it gets no reports from the followers of a working leader.

**Limits.** If the client pauses for a whole stage in the middle of a poll, it uses that poll's outdated reports, and `recover` must be repeated.

**Test.** `ReconciliationTest.shardIsRecoveredIfItsLeaderStepsDownAfterTheFirstPoll`.
