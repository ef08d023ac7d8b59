# Above 64 nodes, a cut-off site did not serve its own mailboxes (N402)

**Found by.** A tester (a model), on 69 and 72 processes.

**Symptom.** In a cut-off site, both followers answered a device with 503. After the loss of the leader's machine, no client could connect.

**Cause.** Only mirrors get the topology from the catalog. Another node fetched it at its first data request, so one that only follows had none. A node also never learned of its site's later shards unless it was their replica, which the new test shows with a site that grows.

**First attempt.** Each node polled one mirror every 20 s. `ScaleTest` refused that: an idle node may talk only to the nodes with which it shares a shard.

**Rejected.** A new node could tell the others of its site, which is quadratic when a large site starts. The catalog could change the assignments of a whole site for each join, which is quadratic too.

**Fix.** Each node fetches once from a mirror when it first serves. Every 15 s it then asks the nodes of its site with which it shares a shard for their changes, so a new shard spreads along the site's ring.

**Cost.** Up to four small requests per node every 15 s, only above 64 nodes. All nodes now hold a topology instead of about a third. A new shard is known two machines further in each period.

**Test.** `CatalogOutageTest.everyNodeOfALargeClusterKnowsTheShardsOfItsSite`, whose two cases failed without the fix.
