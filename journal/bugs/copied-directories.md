# Old and copied data directories

## Problem

The [restart rule](../design/restart-rule.md) assumed one directory and one process per node. Release 0.4.0 lost data in three cases:

| Case | Cause | Result |
|---|---|---|
| A node returns to the path that it had before a migration. | That path's watermark still matches. | It voted at once. Linearizable reads gave 110, 10, 210 and 83. |
| A copy runs beside its original. | Both count as the same voter. | Both sides of a partition had a quorum. 8 to 10 of 48 acknowledged messages were lost. |
| A backup of the migrated directory is put at the first path. | Its log contains the watermark's batch. | It counted as current. This was found by reading the code. |

With the first two as simulator faults, 10 of the first 288 seeds violated a promise. With incarnations, the first 6,400 pass.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| Name the watermark by node id, and lock it | Covers one machine only, and forbids two copies of a test cluster there. |
| Give a copy a new node id | A restored cluster would have no member left. |
| A lease from the catalog | Depends on clocks and on the catalog. |
| Commit the new process to each shard's log | After a power loss of all machines, no shard has a leader to do that. |
| Ask the previous address whether the node still runs | Built as `DuplicateNodeCheck`, because it refuses the usual mistake without harming the original. It depends on a timeout, so it promises nothing. |
| Incarnation numbers in the restart rule | Chosen. It needs no further round trip and no peer that the rule did not ask before. |

## Incarnations

A recovering replica saves a higher number for its node. Each peer saves it before answering, and then ignores messages with a
lower one. A voter waits for every member, so no other copy is in any quorum once it votes. The idea is that of crash vectors
(Michael, Ports, Sharma and Szekeres, "Recovering Shared Objects Without Stable Storage", 2017).

| Rule | Otherwise |
|---|---|
| Numbers are ordered, and the step is random. | With "the last query wins", two copies that start together each get one peer. With a step of 1 they get the same number. |
| Every message carries the numbers of all members. | A learner asks only a quorum, and a later member was never asked. |
| Numbers of former members are kept, and travel with queries. | A lagging peer would vote for the old directory of a removed node. |
| A superseded replica recovers again if it has not yet taken part. Otherwise its process exits. | Two live copies would supersede each other for ever. |
| The log must end at the watermark, or one batch later. | The third case above. |
| The first start on format 1 counts as a reboot. | A directory that was left before the upgrade would have the same incarnation, 0. |

The price is two fsyncs per recovery and about 15 bytes per member in each replication message. A peer that cannot write
its log no longer answers a rebooted replica.

## Divergence

Faults outside the model can still give a shard two histories: two old disks, `--trust-disks` on an old one, or a virtual machine
that is restored with its memory and thus its watermark. Raft then compares equal terms and indexes of different entries.

| Option | Verdict |
|---|---|
| Hash the state | Costs a pass over the state, and replicas take snapshots at different indexes. |
| Compare a hash of the applied entries in heartbeats | A restarted replica could acknowledge before it has applied the entries that differ. |
| Hash the log from its start | Snapshots of format 1 have no such hash, so their replicas would never agree on one. |
| Hash each term from a random first entry, and check it in every append | Chosen. It costs one CRC-32C pass per entry and replica. |

A follower also checks that the leader has its committed entries. On a mismatch all members stop, because each history may hold
acknowledged messages, and resetting the follower would discard them unseen.

## Limits

- A service manager restarts the superseded process, which then supersedes the other. They alternate until one is stopped.
- A follower whose differing entries precede the leader's first stored entry installs a snapshot. The replicas then agree, and
  nothing reports the loss.
- The digest covers logs, not a state machine that applies equal logs differently. [State digests](../design/state-digests.md) do.
