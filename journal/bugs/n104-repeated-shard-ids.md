# Replacement machines took the ids of intact shards

**Found by.** A tester (a model), on real processes.

**Symptom.** After a forced recovery of the catalog, adding machines made the mailboxes of intact shards unreachable.

**Cause.** The catalog had lost the joins that created those shards, and assigned their ids again.

**Fix.** A recovered catalog skips a random number of shard ids, and [lists the lost shards again](n83-recovery-from-stale-topology.md).

**Test.** `LostJoinTest.replacementMachinesGetNoShardIdOfALostJoin`, which fails if no ids are skipped.

**Cost.** New shard ids are large numbers after a recovery.
