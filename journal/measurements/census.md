# A census of a site's frames, entries and flushes

The question for the cluster: which work of a site does the protocol not need, and what do [shared promises](../design/shared-promises.md), a common tick and fewer flushes save?

**The mean load fell from 41.1 to 37.6% without steal time. With it, it is 45%, and the target of 35 is missed.** No gain in latency is shown.

## Method

`bench campaign --remote-devices` on 150 one-core machines in 60 sites, with 650,000 messages/s, 60,000 mailboxes and 1,500 moves a minute, without a fault. A temporary patch counted events,
and changed the variant on all machines together. Both runs were exact and sustained. The hosts took 7 points, and the p99 while moving was 326 and 309 ms over all variants.

## The census

The first run was on 2112a0a4, with an early form of the shared promises switched off. Rates are per second, from 30 to 80 s of load.

| Work of a site | Measured | Needed | Remark |
|---|--:|--:|---|
| The client's batches | 520 | The same | 440 are under 1 KiB, and nearly all of those go to other sites. |
| Batches of outboxes; pages to the subscriber | 17; 63 | 10; 60 | |
| Queries for promises | 33, and 50 after two minutes | A few | Most were about single channels. Each also takes a poll. |
| Entries of the stream | 52 | The same | |
| Entries for batches of outboxes | 14 | 10, or a longer hop | |
| Entries that open and bind routes | 11, and 2 after two minutes | 0 | A mailbox's first output takes three more entries. |
| Entries that release staged messages | 8, and 14 after two minutes | 0 | |
| Entries of late commits; others | 7; 6 | 0 | |
| Frames to the deferred follower; those after a late response | 10; 0.7 | | |
| Batches of handlers | 209 | One per entry | |

| Machine | Load | Flushes | Single entries that it follows |
|---|--:|--:|--:|
| A packed leader | 50 | 102 | 4 |
| With devices | 41 | 74 | 57 |
| The third of a site | 17 | 82 | 82 |

**The machines with devices do not flush in vain.** Half of the sites have only two machines, so the one with devices is the prompt follower. The other follower nearly always runs another site's devices.
An entry costs a prompt follower about 1.5 ms, with its messages. A third replica on an idle machine could take that over, but would not save it.

A message to a remote mailbox is usually a batch of its own. It takes a request, a response and a bare TCP acknowledgement, and no entry. An output of it takes the same again, and an entry.

## Variants

The second run was on bdd422d6, with six periods of 4 s for each row from 60 to 180 s. Loads are percent of the core without steal time, and rates are those of a packed leader.

| Variant | Mean load | Leader | With devices | Queries | Entries | Flushes of the mean machine | Decision |
|---|--:|--:|--:|--:|--:|--:|---|
| The earlier rules for promises | 41.1 | 51.0 | 43.3 | 69 | 98 | 89 | |
| Blocks void only the promises that they affect | 37.8 | 46.7 | 41.0 | 24 | 86 | 77 | Kept |
| **Also relayed promises** | **37.6** | 45.9 | 40.7 | 15 | 83 | 78 | Kept, for long runs |
| That, with a common tick | 37.1 | 45.5 | 40.5 | 13 | 88 | 81 | No |
| That, with rarer deferred frames and batches of outboxes that join a near entry | 36.8 | 45.5 | 39.9 | 13 | 81 | 73 | No |

- **The common tick** needs no clocks. A response told how long after the shard's stream its small batch had arrived, and the client advanced its tick by a part of the mean. Within a period,
  56% of the small batches arrived in the 4 ms around the stream's, against 25%. The leader's loop woke 10% less often, and wrote more entries for commits and outboxes.
- **The last row** sent deferred entries every 200 instead of 80 ms. A batch of an outbox waited for the stream if that was due within 7 ms. The two were not measured separately.

The cycle of 20 s was a multiple of the 10 s after which the hot set shifts, and each variant always followed the same other one. Differences under a point, and the latencies, are therefore weak evidence.
The median share of outputs above 60 ms was 8.9, 6.4, 8.3, 6.0 and 6.8% in the order of the rows. The last two variants were not kept, because a gain of that size does not pay for an unknown cost in latency or after a fault.

## What stands in the way

- **Small batches** are most of a site's packets. A [C program](../design/datagrams.md) needs 9 to 15 points at each end for them. Relays cannot merge them: eight messages a tick go to a hundred shards.
- **C1's code** takes 15 to 16 of the 20 to 23 points of a leader's loop, with no method above 0.3.
- **About 30 entries a second beside the stream's**, of which outboxes cause 11, commits 6 and lazy commands 4. All but the last would make an output wait.
