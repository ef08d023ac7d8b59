# Quorums of the catalog and the directory

Problem: placement preferred one replica per machine (cost 1,024) to distinct sites (32). A cluster that grew from one site kept quorums there, and
that site's loss stopped lookups, creations and glob calls for all others. Model testers found this on 0.6.0.

| Option | Verdict |
|---|---|
| Three voters, at distinct sites | Survives a site, but not two machines. Kept for small clusters. |
| Five voters from five machines | Every machine would host all nine shards, and a lost voter would have no substitute. |
| **Five from six machines, at most two at a site** | Chosen. A lost voter without a substitute is removed, down to three. |
| **Directory voters in three regions** | Rejected at first, because every creation and lookup crosses regions. Chosen after a region's partition [raised false alarms in the others](../measurements/four-regions.md#faults). The catalog stays in one, since moves read from it. |

The limit per site is a cost above all others, and not a filter, so that inconsistent labels cannot leave a shard with too few voters.

## What five voters changed in Raft

| Part | Finding |
|---|---|
| Joint quorums | Two voters alone are a quorum of four that replace within one machine. That does not intersect a majority of five, so `Memberships.isSafeChange` forbids both steps between them. |
| Restart rule | A learner ignored the answer of a voter on its own machine only beside exactly three voters. A rebooted voter still waits for all members. Three of four answers may suffice, but that was not proved for pending memberships. |
| Prompt follower and deferral | They apply only to two followers, so all four get each entry at once. |
| Full disks and isolation | Both assumed that one follower completes a quorum. |
| Repair | A promotion waited for every other voter, so two lost voters blocked each other. Above three voters one may be silent. |
| Forced recovery | Unchanged; tested from the two or one voters that remain. |

Placement runs in the state machine. Entries from before format 4 therefore repeat the old rule, and each new leader's first command places again, which converts an upgraded cluster.

## Cost

Creation of 200,040 mailboxes on 100 one-core machines, one run each on the same machines: 2.8 s with five voters, and 3.6 s with three. Other changes lie between the two builds,
so this shows no gain. It was not measured on six to ten machines, where each hosts two thirds more directory replicas.

## Mailboxes that survive their site

| Option | Verdict |
|---|---|
| A second shard on every node | Every cluster would pay for it. |
| A flag in the mailbox | Each destination would have to know its own shard's placement, and check it. |
| **A flag in the shard id, and shards on demand** | Raft, the catalog and callers read it from the id. A source refuses a move to a shard without it, and the caller then resolves its target again. |

The flag was first bit 30. The simulator then lost retained history after restarts in 4 of 1,724 seeds, because the names of history files allow nine digits for a shard id. It is now bit 29.
Such shards are never removed, so a drain must leave three sites even after their mailboxes are deleted.

## Sites that reconnect

A tester (a model) ran `ReconnectTest` with 128 seeds. The busiest process received 648 frames on average, and over the test's limit of 750 with 11 seeds.
It is a system leader: in three traces, 314 to 537 of its frames were those of replication, which four followers double.

The other cause was a needless repair. A new leader counts its predecessor's silence from the last append, which after a partition is as long as the partition. It added a learner 56 ms after its election,
and removed it 76 ms later. A leader now replaces no lost voter in its first 2 s. The average fell to 615, and 4 seeds remain over the limit, with up to 867.

With 2 or 3 of 128 seeds a data shard fails over. In the one trace, its leader had also won the catalog, and opened 70 connections within 0.6 s, at 10 ms each in the model: 31 at once for undelivered assignments, and most others for the
45 mirrors. Its followers heard nothing for 0.4 s. An initial window of 24 or 12 first calls instead of 36 gave 0 and 1 such seeds, which is no evidence of a gain, so it stays.

A later sample of 106 seeds had 6 failures, with the same two causes. Three exceeded the limit with 753 to 791 frames, of which 474 to 524 were those of replication. Three had a failover of a data shard; in the two logs that were read, it
followed the catalog's election, and preceded the transfer of that leadership. Neither is fixed.

On 293d38f6, 11 of 128 seeds failed: 7 by frames, with up to 848, and 5 by elections. In each, the replication frames were about four times the node's lookups and relayed requests, so one confirmation round per read
of a directory shard is the probable cause. Sharing those rounds was not tried.
