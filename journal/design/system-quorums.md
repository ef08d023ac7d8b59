# Quorums of the catalog and the directory

Problem: placement preferred one replica per machine (cost 1,024) to distinct sites (32). A cluster that grew from one site kept quorums there, and
that site's loss stopped lookups, creations and glob calls for all others. Model testers found this on 0.6.0.

| Option | Verdict |
|---|---|
| Three voters, at distinct sites | Survives a site, but not two machines. Kept for small clusters. |
| Five voters from five machines | Every machine would host all nine shards, and a lost voter would have no substitute. |
| **Five from six machines, at most two at a site** | Chosen. A lost voter without a substitute is removed, down to three. |
| Voters in several regions | Not built. Every creation and lookup would cross regions. A region's partition still stops the directory shards in it. |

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
