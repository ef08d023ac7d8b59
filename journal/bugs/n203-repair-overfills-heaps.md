# N203: a repair or drain halted further machines

**Found by** two testers (models). With six accounts at 58%, the loss or drain of one machine made three others exit.

**Cause.** The first node that answered a ping got the replica, whatever its size. Its own exit then started the next repair.

**Fix.** The ping is now `ReserveReplica`. The candidate charges the shard's size until the replica has loaded, or refuses. It accepts below the level of growth, or if it ends no fuller than the leader,
because otherwise an empty machine could not replace a lost one in a shortage. A shard that has shrunk first takes a snapshot. `status` gives the refusal.

**Also changed.** The other timing made `ReplicationFaultTest` end with an open snapshot file, which late copies of a finished download's reads had kept. An offer now closes once every member has its entries.

**Test.** `ReplicaHeapTest.replicaThatFitsNowhereStaysMissingUntilAMachineJoins`, which reached 116% before.

**Cost.** Such a shard runs with two replicas, and such a drain stays pending, until a machine joins.
