# `status` omitted shards that never started

**Found by.** Known from earlier work.

**Symptom.** After the loss of a machine that had just joined, its shards never started, and `status` was healthy.

**Cause.** `status` checked only the shards in the topology.

**Fix.** It also reports the other shards that have a replica and a voter that is down. They have no mailboxes, and still wait for
that node or its drain.

**Test.** `NodeStartTest.statusReportsTheShardsOfAMachineThatWasLostWhileJoining`.
