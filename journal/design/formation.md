# Cluster formation

Nodes start in any order with one seed list, and a seed may return with an empty disk. There must be one cluster.

| Option | Fault |
|---|---|
| The first seed founds | After losing its disk it founds again, and nothing forms while it is down. |
| All seeds must agree | One dead seed blocks the first start. |
| Any three machines | Two disjoint triples found two clusters. |
| Single-decree Paxos among at most five seeds (chosen) | An acceptor with an empty disk has forgotten its vote. |

Three rules cover that last fault. A seed that knows a cluster answers a proposal with that cluster, and the proposer waits
for every answer. Catalog replicas announce the cluster to the seeds about once a second. Unless three or more seeds all
grant the ballot, the proposer first waits 3 s for such an announcement.

What remains cannot be told from a first start: a majority of the seeds is empty, three empty machines are up, and no member of the
living cluster can reach them. With one seed that takes only one lost disk, so the documentation asks for three.

## Changed addresses

Memberships in logs keep old addresses. Ordering addresses by a start counter fails when a disk is rolled back. A node
instead adopts a claimed address when the named node answers there; the transport checks the id. Nodes with silent peers
ask a seed, which remembers its callers, so a cluster restarts even if every address has changed.
