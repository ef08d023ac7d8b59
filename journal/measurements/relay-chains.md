# The latency of chains with timers

Chains were the worst [shapes](workload-shapes.md). The goal is a p50 of 15 ms per hop. **The changes below save 7 to 23% in the simulator. A gain on real processes is not established.**

## Causes

| Cause | Evidence | State |
|---|---|---|
| A relay answers at once, and asked its inputs only for the target of that query. So each renewal first gave an insufficient answer. | In the tree below, 53% of the second level's answers and 80% of the third's | It asks up to a tolerance W ahead. |
| The delay between queries doubles at each stage, which multiplies a stall. | A pause of 100 ms gave the chain below a p99 of 189 ms. | Open. A slower backoff was removed again; see below. |
| A scan read the clock up to four times for each channel. | Scans had 24% of the Java samples of seed 89997728. | 21% |
| Each request sorted the followers in a stream. | 3% of the samples of seed 89997733 | An array |
| A message needs a recent promise of **every idle mailbox upstream**, and each is a query. | 35 queries per message in the tree. Timers and operations had 55% of the samples of seed 89997733. | Open. Its 14,100 first relays at W = 42 ms would need about 300,000 queries a second. |
| Each request for promises confirms the leadership with both followers, and has only 1.5 queries. | Without that, the tree has 8,700 instead of 18,900 frames a second, and a p50 of 44 instead of 56 ms. | Open. A deposed leader would miss its successor's messages, so it cannot just be removed. |
| A client promises only acknowledged messages. If that takes about W, most messages are staged, and need a second entry before they run. | Seed 89997729 has W = 32 ms, and its acknowledgements had a p50 of 23 ms. A simulated hop of 22 ms becomes 40. | Open |

The machines of seed 89997729 were not idle: nine nodes used 3.3 of six cores, and the stages of one hop added up to about 30 ms without any wait for a promise.
Seeds 89997721 and 89997728 had 10 and 20 cores on a host with eight. Seeds 89997719, 89997721 and 89997725 were not profiled.
`timers=none` keeps the group's `onTimer`, so those shapes also sort their messages, with W = 100 ms.

## Options, in the simulator

The tree has 256, 64, 16 and 4 mailboxes, watchdogs of 426 ms, 130 messages/s and a network latency of 1 ms. The chain has 60, 10, 2, 1 and 1 mailboxes, 322 ms, 275 messages/s and 3 ms.
Each figure is the p50 in milliseconds at the last handler, in one run of 5 s.

| Option | Tree | Chain | Verdict |
|---|--:|--:|---|
| Before | 56 | 184 | The chain takes 101 if it sets no timers. |
| **Ask W ahead, up to W/2 before the present** | 44 | 173 | Chosen. The tree's queries to clients rise from 11 to 55 a second, and all frames fall by 7%. |
| Ask W ahead, up to the present | 36 | 173 | A hub with 45 relays gained nothing, and caused 359 instead of 103 queries to clients a second. |
| Ask the inputs before the leadership is confirmed | 51 | | It doubles the scans. |
| Ask later, and only for what a staged message needs | 66 | | 11% fewer queries |
| Raise the limit before the staged message is applied | | 183 | No gain |
| A relay keeps asking until it has reached the target | | 184 | No gain |
| No backoff | | 186 | We expected most of the delay here. It matters only after a stall. |

The final code has 43 and 172 ms.

With a latency of 1 ms and one machine paused for 100 ms in every 900, the chain's p99 fell from 189 to 159 ms with a backoff that grew by a quarter. The tree's stayed at 178.
That backoff was removed: it polls an overloaded relay more often, and seed 89997728 was no faster with it. Its warm-up had a p99 of 2.5 to 11 s, against 1.1 to 2.7 s and one run of 42 s before.

## Real processes

Three one-core nodes and the generator shared three cores, for 15 s after 25 s. The host was busy with other jobs, most of all during the starred runs, so the table decides nothing.
All later runs still had the slower backoff.

| Seed and changes | Messages/s | p50/p99 ms before | After |
|---|--:|---|---|
| 89997729 | 275 | 62/246, 76/599, 65/185 | 40/160 |
| 89997733 with 1,000 mailboxes and 4 sources, without moves and reconnections | 500 | 57/126, 49/160, 42/120, 326/450* | 35/105, 96/301*, 126/343* |
| 89997728 without moves | 8,000 | 319/558, 255/454, 211/362, twice not sustained* | 261/602, 420/1,002, 377/1,146*, 314/667*, 367/935*, not sustained* |

## Next

One promise for all idle relays of a shard, as a client gives for its stream, would make the cost grow with the shards instead of the mailboxes.
It was not built, because [other causes](shapes-under-logical-time.md) were larger.
