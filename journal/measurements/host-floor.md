# The floor that the hosts set

The question for the cluster: which part of the targets of 60 ms for all messages, and 100 ms while moving, can no software remove on these machines?

**Without Postrider, two serial log entries have a p99 of 39 to 64 ms, and the slowest of six consecutive batches one of 59 to 94.** A sender's interval and the generator add up to 20 ms to both.
So the floor is at or above the target of 60 for all messages. It leaves little of the 100 for a move, which has more serial entries and 90 KB in each batch instead of 1.

## Method

`benchmarks/host-floor.py` ran on 100 one-core virtual machines, directly after a campaign on them, for 40 s at each load. Every 17 ms each machine sends 1 KiB along a chain of five machines:
two leaders, each of which awaits the faster of two followers' `fdatasync`. Each process handles all frames that have arrived with one write per connection and one `fdatasync`.
The Python program and its packets take 26% of a core. A process in the idle scheduling class adds the rest of the load, so only the host can make that delay a batch.
The hosts' steal time fell during the three runs, so the rows do not show what the load causes. Times are in milliseconds.

| Busy without steal | Steal: mean; 90th percentile; highest | p50 | p99 | p99.9 | Highest | p99 of the slowest of six batches |
|---|---|--:|--:|--:|--:|--:|
| 26% | 7.5; 19.9; 55.7 | 7.5 | **64** | 145 | 399 | **94** |
| 46% | 5.9; 18.4; 44.6 | 8.6 | **49** | 129 | 264 | **74** |
| 71% | 3.9; 11.8; 27.8 | 9.1 | **39** | 93 | 246 | **59** |

The tail belongs to the machines with steal time. These are the p99s by the highest steal time of a chain's sender and leaders, with the number of chains:

| Busy | Under 5% | 5 to 15% | 15 to 30% | From 30% |
|---|---|---|---|---|
| 26% | 14 (28) | 30 (31) | 59 (25) | 121 (16) |
| 46% | 18 (23) | 34 (43) | 69 (28) | 78 (6) |
| 71% | 24 (46) | 35 (30) | 58 (24) | None |

The p99 of a single sender was above 86 at a tenth of the machines at 46% of load. Three senders have most of a campaign's moving messages, so one run in four has such a sender.

## What software can still avoid

The probe's leaders never move, whereas Postrider [leaves a starved machine](../design/starved-machines.md) after some seconds. It cannot move a sender. In a traced campaign, these were the medians of a site's
third-highest latency per second while its leader was healthy:

| The sender's steal time | Under 15% | 15 to 30% | 30 to 45% | From 45% |
|---|--:|--:|--:|--:|
| Seconds of sites | 3,775 | 232 | 157 | 135 |
| Latency | Under 45 | 46 | 62 | 103 |

Senders with at least 30% of steal time had 45% of that run's pages above 100 ms.

## A wrong first version

The first probe had one `fdatasync` and one write for each batch, on one thread with the leaders. Its p99s were 313, 131 and 112 ms, with similar steal times. That was its own queue on starved machines, and no floor.
