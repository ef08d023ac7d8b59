# One busy node per core

Problem: on a one-core machine, CPU follows log entries and packets, and two busy nodes have twice as many. On 120 machines, one node
with the same JVM options had a p99 of 92 ms instead of 177, and used 37% of the core instead of 49%. Users still need several nodes per machine.

| Option | Verdict |
|---|---|
| Nodes of a core share one process or log | They would no longer fail separately. |
| An extra node gets its shard at the first `{node}` target | No idle packets, but that move would need the catalog. |
| An extra node is secondary: it leads one shard, which only `{node}` targets use | Chosen. |

- `NodeInfo.isSecondary` is false in old logs, so they replay to the same placement. A node that changes it joins again, as after a change of address.
- With seven idle nodes on a core, each secondary one used 0.4% of it and 119 MiB, and the primary one 1.25% (one run, on loopback with TLS).
  Fewer heartbeats for empty shards were not worth another mode.
- A secondary node keeps the heap limit of an equal share, because an upgraded cluster has mailboxes on it. The primary node's share assumes that it is idle.
- A move does not probe secondary nodes, yet a mailbox on one must count as being at its site. The caller therefore assumes that each shard is on its
  preferred leader, and the move carries its target, so that a leader outside it can correct the assumption.
- Falling back to a secondary node as soon as the primary one leads nothing would strand mailboxes there after each restart. The resolver waits while a primary node responds.
- Relays were the shards with ids divisible by 32. With nodes joining in alternation, all of those could belong to secondary nodes.

Nodes with one core had three sets of JVM options. The set with C2 at a low priority existed for the JavaScript interpreter, and was deleted with it.
