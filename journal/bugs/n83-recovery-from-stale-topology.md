# A forced recovery overlooked the node with the longest log

**Found by.** A tester (a model), on real processes.

**Symptom.** The only remaining seed had been down while its replacement joined. `recover` continued from its old replicas, and
the replacement never joined again.

**Cause.** Without a catalog, `recover` asked only the nodes in the seed's cached topology. A catalog that had lost a join never
learned of the node or its shards.

**Fix.** A node with a leaderless replica announces itself to the seeds every few seconds, with the version of its topology. A
seed fetches a newer one when a client asks, and `recover` restarts its stages if the topology grows. A replica whose shard a
recovered catalog lacks has it listed again, with its nodes.

**Failed attempt.** Fetching only after the call to the catalog had failed still chose the old replicas in the simulator.

**Incomplete first fix.** A second tester (a model) kept the nodes of a lost join stopped during `recover`. Their shards were listed
again but never reconciled: names were missing, stale copies served, and `status` was healthy. The catalog now tracks such shards, has
them reclaim their names, and reports them until `recover` is repeated. The stale copies still serve until then: nothing shows that they
are stale while those nodes are down, and discarding them automatically would delete acknowledged messages without an operator's consent.

**Limits.** A node that reaches no seed is not found. If a shard that is listed again has no quorum, `recover` must be repeated.

**Test.** `LostJoinTest`.
