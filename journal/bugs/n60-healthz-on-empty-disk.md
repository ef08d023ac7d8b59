# `/healthz` was 200 on an empty disk

**Found by.** A tester (a model), on real processes.

**Symptom.** After a disk replacement, `/healthz` was 200 for about 0.1 s while the node held no data.

**Cause.** Readiness asked only the replicas that already existed.

**Fix.** A starting node is ready only once it is a voter of every established shard that its assignment plans for it.

**Test.** `NodeStartTest.nodeWithAnEmptyDiskServesOnlyAsAVoterOfAllItsShards`.

**Regression.** A second tester (a model) showed that a restarted node stayed at 503 while another site was down, because a leader
does not replace its substitute then. A restarted node now waits only for shards with a member that is not an active node
(`replacedNodeWithItsDiskServesWhileAnotherSiteIsDown`).

**Cost.** A new node reports readiness later. It also waits while a silent voter postpones its copies.

**A new node while a voter is down.** With three live failure domains the silent voter is replaced, and the node becomes ready
(`newNodeServesWhileAnotherVoterIsDown`). With two, a first version of that test stayed at 503, but for another reason: the node's own shards cannot start, so it can host no
mailbox. That answer is true, and nothing was changed.
