# The main job after packing, warm nodes, pushed outputs and logical time

The question for the full-size run: do these changes keep their gains when each client sends to up to a hundred remote shards, and where is the tail then?
One large machine cannot answer it, because a packet costs about ten times less there.

**The mean load fell from 65 to 50%, but the p99 while moving did not improve: 1,514 ms, against 1,592 for 0.6.0 on the same machines.** That of ordinary mailboxes and the first minute got worse.

## Method

The command, layout and limits are those of [the run of 0.6.0](time-budget-0.6.0.md), with seed 70113. **The size is 499 one-core machines**; a request for 999 was refused.
Three builds ran once each, in the order below, on the same machines and cold nodes. Machine 256, the only one without devices at its site, lost power for 10 s in the second minute.
All runs were exact and sustained as a whole. **The hosts took twice as much CPU time as in the earlier run**, in which 0.6.0 had 308 ms, so only the columns here compare with each other.
One p99 is weak evidence. Pairs are p50 / p99 in milliseconds.

| | 7d477bb6 | 0.6.0, with the tables of `bench campaign` | c6540e9d without leader changes for load |
|---|---|---|---|
| **While moving** (limit: about 19 / 45) | **58 / 1,514** | 70 / 1,592 | 52 / 1,047 |
| While moving: p99 of hot; ordinary mailboxes | 1,517; **1,302** | 1,617; 470 | 1,046; 1,095 |
| All messages (limit: 9 / 33) | 28 / 349 | 32 / 357 | 30 / 442 |
| Acknowledgement (limit: 5 / 21) | 25 / 235 | 25 / 205 | 26 / 280 |
| First minute: p99 of all; while moving | **614; 1,825** | 455; 974 | 752; 2,083 |
| A move | 102 / 672 | 108 / 507 | 103 / 799 |
| Set-up plus the last verdict (limit: about 3 s) | 17.4 s | 18.5 s | 16.0 s |
| Busy, with steal: all; with devices; without | **50.2**; 55.3; 46.8 | 65.2; 69.1; 62.6 | 49.5; 59.8; 42.6 |
| Steal | 9.8 | 9.8 | 9.5 |
| Packets; flushes per machine and second | 734; 77 | 998; 178 | 737; 84 |
| Mean of `sender_batching` | 11.3 | 45.3 | 12.4 |
| Elections; reports of a silent leader, in 180 s | 236; 110 | 517; 56 | 154; 208 |
| Sites that alone did not sustain their load | 3 | 0 | 2 |

## Where the time of 7d477bb6 went

The job took 197.4 s against a limit of about 183, of which 180 are its schedule. CPU states are percent, as the mean of the machines until 90% had finished.

| Phase, in seconds | Half | 90% | Last | Limit | User | Kernel | Disk wait | Steal | Idle | Waiting for; why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Creation of the mailboxes | | | 3.8 | 0.5 | 7 | 3 | 0 | 3 | 86 | Not traced. It took 6.1 s in 0.6.0. |
| Opening of the channels | 4.1 | 4.8 | 8.5 | 1 | 19 | 13 | 0 | 8 | 60 | Not traced; another machine was last in each run |
| First minute | | | 60 | 60 | 22 | 20 | 1 | 8 | 49 | The next batch |
| Load | | | 120 | 120 | 20 | 20 | 1 | 10 | 49 | The next batch |
| Last verdict | 1.0 | 1.2 | 4.4 | 1.1 | 19 | 19 | 1 | 11 | 50 | Not traced. The coordinator's check of shared rigs ends after 5.1 s. |

| Percent of the core | Sending: tunnels | Node's loop | Client's loop | Generator | Disk: log writer and kernel threads | Handler worker | Steal |
|---|--:|--:|--:|--:|--:|--:|--:|
| With devices | 16.6 | 7.6 | 9.5 | 2.2 | 5.5 | 0.5 | 11.8 |
| Without | 13.9 | 15.6 | | | 5.7 | 3.1 | 8.4 |
| Without, in 0.6.0 | 17.8 | 21.7 | | | 8.7 | 5.3 | 9.1 |

## Why the slowest were slowest

A hot move's highest latency follows the busiest of its sender, source and destination, as it did before. Fewer moves meet a busy machine now, but at equal load they are no faster.

| That machine's load, with steal | Below 60% | 60 to 70% | 70 to 80% | 80 to 90% | Above 90% |
|---|--:|--:|--:|--:|--:|
| Moves; in 0.6.0 | 424; 38 | 306; 274 | 301; 590 | 162; 261 | 74; 104 |
| Median of the highest latency; in 0.6.0 | About 43; 40 | 55; 43 | 73; 65 | 109; 111 | 210; 203 |

- **Slower machines.** The two busiest lost 62 and 53% of their time to the host. Three of the eight slowest moves, including the slowest, had the first of them as their sender. No placement moves a sender.
- **Changes of a packed shard's leader.** Of 2,400 ten-second intervals of a site, 166 had an election there. Their median p99 was 274 ms against 92, and they were 43 of the 105 intervals above 500 ms.
  In 0.6.0 they were 27 of 95. Twice a new leader resigned within 3 s because its commits were over 1.3 s late. A possible cause is that about a hundred remote clients connect to it at once; that is not measured.

## A wrong guess

We expected the transfers for load to cause those elections' delays, and removed that criterion from the ranking (third column). The intervals above 500 ms rose from 105 to 182, and the
reports of a silent leader doubled, because leaders stayed on starved machines. The criterion stays. The cost of a change must fall, not only their number.

## What stands in the way

The mean load is no longer the limit: half of the CPU time is idle. The tail comes from the few machines that their host starves, and from what a packed shard pays to leave one. These are unmeasured:

- The run with `SmallBatchLimiter`, which was [deleted](stream-costs.md) after runs with at most 34 remote shards per client. It may have protected starved senders.
- Connections to a shard's followers that are open before one of them leads.
- The stage table reports single shards with a mean wait for an entry of 1 to 10 s, in all three builds. That is either a stall or a stale start time.

## Smaller clusters and one large machine

[Packing](../design/packing.md) has the runs on 40 to 80 machines. The best had 95 ms while moving at a load of 28%, and one on busier hosts had 357.

On one 32-core machine, `bench campaign --warm-up-seconds 25 --duration-seconds 30` ran three times on each build, alternately. All runs were exact and sustained. The host delayed the first run of 0.6.0.

| | 47bc3f33 | e6e39ec6 |
|---|---|---|
| Server CPU time per message, in us | 7.8, 7.5, 7.4 | 6.9, 7.0, 6.8 |
| p99 of all messages | 231, 77, 76 | 88, 71, 72 |
| p99 while moving | 369, 95, 85 | 109, 80, 94 |
| The same in the first 25 s | 351, 260, 154 | 475, 390, 176 |
| Set-up, in seconds | 4.6, 4.1, 4.1 | 4.9, 4.7, 4.8 |

`bench peer` ran three times on each build, alternately, on a noisy host: 3.1, 3.8 and 3.7 million messages/s, against 3.0, 2.9 and 3.6 for 47bc3f33. The CPU time per message was unchanged.
