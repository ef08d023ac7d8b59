# Lost links

## Problem

With only the link between a move's source and destination cut, departed mailboxes had no owner for as long as the cut lasted.
Outputs and clients waited in the same way.

## Options

| Option | Verdict |
|---|---|
| Move leadership to a replica that the caller reaches | Two callers with different lost links would fight, and the mailbox would leave its target. |
| Relay all frames in the transport | Raft would count a follower as healthy that depends on a third machine. Replacing it restores real redundancy. |
| Relay calls to leaders | Chosen. Moves, outputs, lookups and clients all use `ShardRoute`, and its search already hears from the followers who leads. |

Only the last was built. The relay keeps one id per caller and nothing per call, so retransmission, duplicate detection and
rights work as on a direct connection. A change of path is treated like a reconnect, and order still comes from sequence numbers.
If no voter answers for 1 s, the caller tries nodes in other sites.

A slow link looks like a lost one, because a ping waits behind the data. Each change of path sends the open calls again, so the
wait before a relay includes the largest request's transmission time, and doubles with each change.

## Result

`bench failover --faults lost-link`, 60,000 messages/s, a cut of 12 s, one run each on a busy host:

| | Highest output latency | p99 after 5 s | p99 before the cut |
|---|---|---|---|
| Before | 12,249 ms | 5,898 ms | 147 ms |
| After | 525 ms | 128 ms | 147 ms |

## Calls to one node

`status`, a node's calls to the catalog and the catalog's assignments address a node, not a leader. They already sent a request again after half of their timeout.
That copy now goes through a relay: the first node that answered `status`, another replica of the catalog, or a replica of a system shard. The destination gets no more
requests than before, which matters for an overloaded catalog. `LostLinkTest` covers them; they were not measured on real machines.

Replication is still not relayed, for the reason in the table. With three machines and no spare, a shard therefore has two current replicas until the link returns.
