# The main job when mailboxes move for load, and leaders do not

The questions for the full-size runs: do the sites that a packed shard saturated now sustain their load, does a site of two machines survive a crash without stalling for seconds,
and which steps do the slowest moves wait for? A smaller cluster has too few slow machines and hot moves to show the episodes that decide the p99.

**The p99 while moving did not improve: 4,160 and 448 ms, against 326 for 2112a0a4 on the same machines.** The target is 100. The load is 3 points lower without steal time, and the set-up is shorter.

## Method

The command, layout and limits are those of [the run of 0.6.0](time-budget-0.6.0.md). **The size is 499 one-core machines**; a request for 999 was refused. Machine 256, the only one without devices at its site,
lost power for 10 s in the second minute. The last three columns used the same machines and seed 92417, in that order; the first had other machines and seed 81733. All runs were exact and sustained as a whole.
Pairs are p50 / p99 in milliseconds. From the end of the third run on, the network lost the links of one or two machines at a time.

| | a4b369d0 | 462d09ff | 2112a0a4 | df5aae54 |
|---|---|---|---|---|
| What it adds | [Divisible load](../design/divisible-load.md), [shared promises](../design/shared-promises.md), [shorter moves](../design/wan-round-trips.md) | Small sites' third replica, the first [fair queue](../design/fair-queue.md) | None of these | The corrected fair queue |
| **While moving** (limit: about 19 / 45) | 47 / **1,997** | 43 / **4,160** | 41 / **326** | 41 / **448** |
| The same: p99 of hot; ordinary mailboxes | 1,961; 3,598 | 4,166; 599 | 327; 195 | 446; 846 |
| All messages (limit: 9 / 33) | 25 / 258 | 22 / 140 | 23 / 137 | 23 / 158 |
| Highest latency | 8,040 | 5,349 | 3,170 | 3,658 |
| Acknowledgement (limit: 5 / 21) | 23 / 180 | 20 / 105 | 21 / 97 | 21 / 106 |
| First minute: p99 of all; while moving | 294; 704 | 189; 1,165 | 170; 368 | 240; 515 |
| A move; the longest | 76 / 471; 5,128 | 51 / 266; 4,053 | 62 / 311; 4,481 | 61 / 320; 2,474 |
| Set-up; last verdict, in seconds (limit: about 3 together) | 17.4; 4.0 | 8.4; 2.1 | 12.2; 16.1, with lost links | 84.3; 5.2, with lost links |
| Median machine opens its channels after, in seconds | 3.0 | 2.3 | 4.6 | 2.7 |
| Busy, with steal; steal | 47.1; 7.7 | 41.5; 3.9 | 45.3; 4.5 | 44.6; 5.3 |
| Packets; flushes per machine and second | 769; 79 | 762; 81 | 839; 89 | 767; 80 |
| Elections in the window of 120 s | 22 | 9 | Not counted | 15 |
| From the start until the coordinator sees a complete cluster, in seconds | 46 | 52 | 35 | 34 |
| Sites that alone did not sustain their load | 3 | 2 | 2 | 0 |

## Where the time of 462d09ff went

The job took 190.5 s against a limit of about 183, of which 180 are its schedule. CPU states are percent, as the mean of the machines until 90% had finished.

| Phase, in seconds | Half | 90% | Last | Limit | User | Kernel | Disk wait | Steal | Idle | Waiting for; why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Creation of the mailboxes | | | 4.1 | 0.5 | 6 | 3 | 0 | 1 | 90 | The creator's event loop, in [a trace](../design/set-up-time.md) of 200 machines |
| Opening of the channels | 2.3 | 3.0 | 4.3 | 1 | 27 | 16 | 0 | 5 | 51 | The device machines' handshakes, in that trace |
| First minute | | | 60 | 60 | 20 | 19 | 1 | 4 | 56 | The next batch |
| Load | | | 120 | 120 | 19 | 19 | 1 | 4 | 58 | The next batch |
| Last verdict | 0.8 | 1.0 | 1.3 | 1.1 | 17 | 17 | 1 | 4 | 61 | The coordinator's check ends after 2.1 s. |

| Percent of the core | Sending: tunnels | Node's loop | Client's loop | Generator | Disk: log writer and kernel threads | Handler worker | Steal |
|---|--:|--:|--:|--:|--:|--:|--:|
| With devices | 14.3 | 4.2 | 9.4 | 2.5 | 4.0 | 0.2 | 5.1 |
| Without | 14.5 | 15.4 | | | 6.1 | 2.8 | 3.0 |

## Why the slowest were slowest

About 3,000,000 messages are sent to moving mailboxes, so **the p99 is the latency of about 0.6 s of one hot mailbox's traffic.** One episode decides it, and one run cannot rank two builds.
The highest latency of a hot move follows the load of its busiest machine in every build. For df5aae54:

| Load of the busiest machine | 40 to 49% | 50 to 59 | 60 to 69 | 70 to 79 | 80 to 89 | From 90 |
|---|--:|--:|--:|--:|--:|--:|
| Moves | 88 | 374 | 407 | 263 | 89 | 18 |
| Median of a move's highest latency | 28 | 33 | 39 | 57 | 107 | 238 |

- **a4b369d0: the crash.** The site's other machine, which runs its devices, took the shard and stayed at 100% for over 14 s. The restarted machine got it back while it still ran its warm-up.
  In df5aae54 that site's p99 was still 2.4 s, against 1.4 s in 2112a0a4.
- **462d09ff: probably an overloaded source.** One move of a rig with about 40,000 messages/s took 4.1 s, while its sender and destination were below 80%. No source logged its steps.
  With the same seed, df5aae54 moved it from machine 88 in 0.4 s. In 462d09ff that site began to balance 1.6 s before the move, and changed its leader during it. The first fair queue may have contributed.
- **A starved sender.** The hosts took 48% of the machine that sends to `rig/0` in 462d09ff, and 20% in df5aae54. That mailbox had 14 and 6 of the 16 slowest moves.
- **A saturated source.** In df5aae54 the slowest move waited 508 ms for its reservation, on a source at 97%.

## What stands in the way

A hot mailbox takes 20 to 37 points of a core, and half of the sites have no machine with that much room below 70%. Making room frees under 5 points, because a site's ordinary mailboxes
cost packets and entries, which a second shard adds again. What remains is less CPU time per message of a hot mailbox, a move that does not wait for its source's loop, and a restarted machine
that gets its shard back only when it is warm.
