# Predicted messages

## Problem

An output took three entries in series: its message, its commit and its acceptance by the collector. On one-core machines an entry takes
3.5 to 7 ms and about 3 ms of CPU over its replicas. The shard of a hot mailbox needed a commit entry after every batch.

## Design

When an entry is due, the leader stores its messages after the inboxes' last events and starts the handlers. If the shared lane is idle and its
batches are usually shorter than the pacer's interval, the entry waits up to that interval and carries the commits too. Otherwise handlers
and replication overlap. Apply adopts the stored records, so no message is copied twice.

The entry lists each run's predicted offset. A replica gives the mailbox's groups new versions unless it accepts the whole run at that offset,
with no attach, replace or detach pending. Commits follow their messages in the log, so the version check then rejects them.
`PlantedBugTest` makes the leader mispredict, and removes four parts of this check in turn.

A commit also delivers a send to a mailbox of the same shard, if that send is the next message of its channel.

| Rejected without building it | Reason |
|---|---|
| A digest of the consumed messages in each commit | Not exact, costs every replica time per message, and misses failed runs |
| One flag per shard for a wrong prediction | Needs state in snapshots, and rolls back unrelated groups |
| Starting handlers when each batch arrives | More worker batches, at about 1 ms each |
| Returning effects before a batch ends | More wake-ups, and the entry waits for the batch anyway |
| Pushing to subscribers | Calls, relays and retries all assume one response. On a LAN the next poll arrives before the next entry; a WAN would gain. |

An idle subscription instead lets the leader hold its poll for 2 s, which takes it from at least 8 packets/s to 1.

## Measurements

Simulated time from a send until the collector's entry commits. The simulator has no CPU cost. One sender has 11,000 messages/s, and
one-way delays are 1.2 to 2.4 ms.

| Variant | Collector on another shard: mean ms | Entries/s | On the same shard: mean ms | Entries/s |
|---|---|---|---|---|
| No prediction | 24.6 | 179 | 18.8 | 119 |
| Overlap only | 20.7 | 178 | 14.9 | 119 |
| Shared entry, without delivery in the commit | 20.8 | 119 | 20.8 | 119 |
| Shared entry | 20.8 | 119 | 15.0 | 59 |

Mean milliseconds with four senders on a fast network, and handler batches of about 0.4 / 1 ms:

| One-way delay | No prediction | Overlap only | Shared entry |
|---|---|---|---|
| 0.1 to 0.2 ms | 7.9 / 8.8 | 7.2 / 7.9 | 5.7 / 7.8 |
| 0.4 to 0.8 ms | 13.2 / 14.4 | 13.0 / 13.4 | 10.3 / 11.3 |

`bench campaign` on six cores of an overloaded machine showed **no gain**. Each cell is one exact run of 10 s after 14 s: p50 / p99, and in
parentheses the mean duration of an entry, in milliseconds. The runs of a row went from left to right, except that the first row's overlap ran last.

| Messages/s | Neither change | Both | Overlap only | Shared entry, without delivery in the commit |
|---|---|---|---|---|
| 70,000, before the change to moves and to delivery | 7 / 20 (1.3) | | 19 / 203 (3.9) | 20 / 53 (3.3) |
| 70,000 | 33 / 91 (6.5) | 30 / 99 (10.2) | 19 / 54 (4.4) | 20 / 46 (4.1) |
| 70,000 | 18 / 57 (4.0) | 21 / 112 (4.9) | 20 / 51 (4.6) | 11 / 29 (2.5) |
| 300,000 | 65 / 190 (17) | 64 / 260 (25) | | |
| 300,000 | 84 / 423 (21) | 133 / 489 (30) | | |

With both changes there were 5 to 28% fewer entries, 4 to 14% more handler batches and later acknowledgements. CPU time differed by -7 to +4%.
Other load on the disk and cores varied more than the variants, so these runs cannot rule out a loss either.

On groups of 30 one-core machines with the load of [batch-once.md](batch-once.md), commit 68c5bdb gave 32 / 159, and two other groups without
prediction 38 / 120 and 38 / 246. Those are single runs of 35 s after 25 s. Prediction saved 22% of the fsyncs and 3 points of CPU on machines without devices.

## Failures and wrong guesses

- We expected the wait to lose on a fast network, because it delays acknowledgements and senders pace by those. Overlap alone gained less: with
  several senders the pacer delays the second entry.
- The first test of wrong predictions found only one of four planted bugs. After an unpredicted run, a mailbox gets no prediction until
  all its runs have applied, and the test's entries always overlapped. Such a mailbox takes the old path with two entries.
- A busy inbox is now empty between batches, so a move found no sample for the destination's warm-up. It now takes one from the next batch.
