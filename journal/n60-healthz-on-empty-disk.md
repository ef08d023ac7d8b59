# `/healthz` was 200 on an empty disk

**Found by.** A tester (a model), on real processes.

**Symptom.** After a disk replacement, `/healthz` was 200 for about 0.1 s while the node held no data.

**Cause.** Readiness asked only the replicas that already existed.

**Fix.** A starting node is ready only once it is a voter of every established shard that its assignment plans for it.

**Test.** `NodeStartTest.nodeWithAnEmptyDiskServesOnlyAsAVoterOfAllItsShards`.

**Cost.** A new node reports readiness later.
