# Shapes under logical time

Five of twenty [shapes](workload-shapes.md) were not sustained, and [the last lead](relay-chains.md#next) was one promise for all idle relays of a shard.
**That was not the cause of the seconds.** Temporary counters and profiles showed costs that grew while a mailbox was behind, so that it never caught up.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| A task had either messages or expirations, so each due time cost two batches of the worker. A timer that counts from its run is due at the end of its batch, so the splits multiplied. | Two of the three worst shapes set a timer per message. A simulated backlog of 1,000 such messages needed 1,999 batches. | The messages join the task of the first expiration, with their own expirations. That backlog needs under 40. |
| A stream's promise lags by its unacknowledged messages. Once that exceeded a quarter of the tolerance W, each scan asked about every idle channel, which delayed the acknowledgements further. | Seed 116553025: 400,000 to 520,000 queries a second for 3,000 messages | A channel is asked singly only when its promise is 250 ms old. |
| All groups of a relay advanced by W per batch. On a saturated shard, a group's batches are further apart than that. | Seed 89997725 had 43,000 such waits a second, and 1.4 messages per task. Its backlog grew to 89 s, and that of 0.6.0 to 50. | A group that has never sent runs ahead. If its first send is too early, its runs are rolled back and repeated in order. |
| A hub polls its relays as fast as they answer, and each answer scans the relay's channels. | Seed 116553025 without the queries above: 40,000 answers and 4.4 million channels a second, in 42% of the samples | Under CPU pressure, scans and queries are 1 ms apart for every three channels, up to 40 ms. A scan looks up each client once. |
| A period waited for the next message for a 16th of its length. In a relay it held the promise meanwhile, and so all senders of the hub. | Found in the code. A simulated period of 8 s stopped a hub for 532 ms. | A relay's period waits for at most W/4. |

`BacklogBatchingTest` fails without each change but the fourth. The random workload allows a tolerance, and in 200 seeds missed a planted error in the order within a task.
`EventOrderTest` therefore compares that order with a sequential model, and finds it in all six seeds.

**The first question for the cluster:** what do twelve bad shapes wait for at their earlier rates, and is 0.6.0 faster on them? Each ran once on an eight-core virtual machine,
for 15 s after 45 s, with counters, a profiler and the first, second and fourth change. "Before" is the earlier run, on another machine and with longer windows. Figures are p99s in milliseconds.

| Seed | Kind | Before | After | 0.6.0 |
|---|---|--:|--:|--:|
| 116553019 | Timer per message | 29,917 | 209 | 89 |
| 116553025 | The same, with a hub | 28,082 | 190 | 2,286 |
| 116553026 | The same, with three stages | 1,253 | 288 | 20,316 |
| 116553021 | The same, with one relay each | 476 | 249 | 240 |
| 116553023 | Watchdogs in four stages | 535 | 413 | 12,436 |
| 89997722 | Periods at 308,000 messages/s | 24,658 | 162 | 372 |
| 116553018 | Hubs; 117 senders per mailbox | 1,202 | 1,142 | 791 |
| 116553037 | Hubs; five groups | 985 | 2,452 | 547 |
| 89997734 | 12 nodes | 5,210 | 4,612 | 9,847 |
| 89997725 | 19,494 relays with six groups | 83,755 | Unfinished | 15,745 |
| 116553030, 116553033 | 12 and 20 cores on eight | 31,719, 5,546 | Unfinished | Unfinished |

On three one-core nodes, in single runs of 13 s:

| Shape | Build | p50/p99 ms |
|---|---|---|
| 116553025 at 3,000 messages/s | Before | 183/677 |
| | With the first two changes | 87/403 |
| 89997725 with 6,000 mailboxes, at 24,000 messages/s | Four changes; 0.6.0 | 454/1,590; 314/759 |
| 116553037 at 7,000 messages/s | The same | 197/586; 70/253 |
| 10,000 relays with watchdogs of 1 s and hubs of 50, at 1,000 messages/s | The same | 23/235; 290/2,542 |

## Twenty fresh shapes

The second question: what do the seeds 711249245 to 711249264, recorded before the run, give at a third of the higher of both builds' capacities? And what does a hop between machines take?
