# The floor of the main job's latency

## Problem

Two runs of one build differ more than most changes do, because the hosts of the small machines have other tenants. We also did not know how much of the
tail is the machines'.

All runs had 40 one-core machines with two nodes each, and 130,000 messages/s, of which 50,000 went from one site to a mailbox that hops every 2 s. All were exact.
Times are p50 / p99 in milliseconds.

## The machines

A Python program did only what a log entry needs: a sender calls a leader, which calls a follower, which overwrites 100 bytes and calls `fdatasync`.
An output needs one such entry, or two if its collector is on another shard.

| Machines | Samples | One entry | Two entries |
|---|---|---|---|
| Idle | 2,830 | 5.8 / 16 | 9.9 / 26 |
| Beside the campaign | 31,573 | 4.9 / 21 | 9.3 / 33 |
| Of those, from the hot mailbox's sender | about 1,970 | 5.0 / 29 | 9.5 / 49 |

The sender's interval adds up to 17 ms, and the generator's up to 3. That gives a p99 of up to 53 ms, and 69 at the hot site. The campaign had 56 and 62 in the
periods with the chosen settings of a third run, which had no probe. Halving the interval costs 4 points of CPU and gains nothing at the p99; see below.

A real-time thread was over 8 ms late once per 22 machine-seconds, and at most 97 ms. In one run, the hot site's tail followed the time that the host took from its sender:

| Steal time in that second | Under 10% | 10 to 19% | 20 to 29% | 30% or more |
|---|---|---|---|---|
| Share of the samples | 51% | 25% | 13% | 10% |
| Latency | 31 / 68 | 37 / 99 | 39 / 93 | 44 / 141 |

The p99 while moving is that of this sender's slowest hops, and a hop has two more serial entries. Whether other tenants or the machine's own traffic cause the steal time is not known.

## Settings

One build switched eight settings on all machines every 3 s, in an orthogonal design with 64 periods. Each setting was thus on and off for half of the same two runs
of 200 s, with 512,000 samples. The other settings vary in both columns, so "off" is slower than the default build.

| Setting | Other sites: off, on | Hot site: off, on | Points of CPU, without and with devices |
|---|---|---|---|
| CPU pressure from 80% of load instead of 65% | 22 / 63, 22 / 66 | 34 / 102, 32 / 94 | +0.3, +0.7 |
| No limit on small batches | 22 / 64, 22 / 66 | 34 / 95, 33 / 102 | -0.5, -0.1 |
| An entry at once for a small batch too | 21 / 60, 23 / 68 | 31 / 89, 35 / 107 | +3.9, +2.7 |
| A sender's interval of 8 instead of 17 ms | 23 / 65, 21 / 65 | 34 / 96, 33 / 101 | +4.2, +4.6 |
| Answers to timers' queries at least 200 ms apart | 22 / 66, 22 / 63 | 33 / 108, 34 / 87 | -1.1, -1.7 |
| Entries ignore CPU pressure | 22 / 63, 22 / 66 | 33 / 96, 34 / 101 | +0.4, +0.2 |
| Entries three durations apart instead of 1.5 | 19 / 58, 25 / 68 | 29 / 92, 38 / 103 | -6.4, -6.3 |
| The deferred follower always waits 20 ms for the other | 22 / 65, 22 / 64 | 32 / 94, 34 / 103 | +0.3, +0.1 |

Only the later answers gain. A fixed interval would delay timers on idle machines too, so a third run of 390 s compared 3 with 24 pressure delays, both up to 360 ms.
That gave 18 / 66 and 17 / 56 at other sites, 28 / 85 and 27 / 62 at the hot one, and saved 0.8 and 1.4 points. It is now the default. The cost is that timers are up to 360 ms late
from 76% of load on a sender's machine, instead of only at 100%.

Five columns of the design were unused in that run. Their p99s differed by up to 5 ms at other sites and 17 at the hot one, which is the noise of this method.
