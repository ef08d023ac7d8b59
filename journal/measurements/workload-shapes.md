# Workload shapes

## Problem

Applications written from the manual had a p99 of 2 to 19 s on cold small nodes, while the campaign had milliseconds. Any fixed
benchmark attracts tuning, so `bench shapes` draws its workload from a seed.

## Decisions

**One parameterized group, not generated programs.** The gate must compute every briefcase. A briefcase entry keeps a count and a sum,
which do not depend on how senders interleave, and each channel's digest checks the order. The cost is that distinct sources
differ only in a constant: they test compilation and caching, not different code.

**Capacity comes from a separate cluster.** A search warms the nodes, and the measured run must start cold. On one-core machines with
the Graal engine, one search rose from 572 to 34,056 messages/s in a minute, with several probes that gained nothing. The first
rule stopped after two such probes, and ended another search after 30 s, probably before the nodes were warm. An underestimate makes
the later run too easy, so the rule is now four.

**The highest probe counts.** Overload lowered the throughput of one shape from 226,704 to between 34,464 and 163,368 messages/s. The
last probe would have rewarded that with a lower rate.

## First results

All runs were exact. Each is a single run on a host that other jobs kept busy. The windows were shorter than the default.

| Seed | Fixed dimensions | Commit | Messages/s | p99 of warm-up / window, ms |
|---|---|---|---|---|
| 1060309723 | Four one-core machines | `b62c42c`, Graal | 1,213 | 17,515 / 861 |
| 353946914 | The same, with one node each | `b62c42c`, Graal | 11,352, not sustained | 41,353 / 26,788 |
| 353946914 | The same, at the same rate | `8cf598d`, V8 | 11,352 | 2,343 / 541 |
| 1705984805 | Four one-core machines, with one node each | `8cf598d` | 75,568 | 688 / 268 |
| 972446976 to 972446984 | Three four-core machines on shared CPUs, with one node each | `8cf598d` | Fixed at 1,500 | 22-490 / 10-192 |

## Twenty fresh shapes

Each shape ran once, with its generator, on an eight-core virtual machine. The rounds have different seeds, so they do not compare the commits.

| Commit | Seeds | Results | p99 within 150 ms | Worst p99 with own CPUs / shared CPUs, ms |
|---|---|---|---|---|
| `6270324` | 992775296 to 992775315 | 18; two were not awaited | 7 | 2,748 / 2,327 |
| `f610f9e` | 544372758 to 544372777 | 19 | 3 | 9,904, not sustained / 1,825 |

- Seed 544372760 missed the gate: one of 2,052 moves failed because its destination failed over, without an injected fault.
- The two worst shapes of the second round (544372772 and 544372776) set a timer per forwarded message. The other 14 misses had 254 to 696 ms.
- All 16 misses have bursts. By calculation, a burst of six times the rate queues for 91 ms, so bursts alone do not explain them. No floor was measured.

## Causes of the tail

The following runs had three machines with one or two cores, and windows of 10 to 60 s. Other jobs shared the host and its disk: within one run
without moves, the p99 of a second rose from about 60 to 200 ms when a build started on other cores. Where possible, variants therefore alternated every 3 s in one run.

| Rank | Cause | Evidence |
|---|---|---|
| 1 | A burst saturates the cores | Seed 81000: all three cores were 85 to 100% busy for 150 to 200 ms after the start of a burst of 111 ms, half of it in handlers. Without moves, the p99 was 147 to 225 ms. |
| 2 | Moves during a burst | Each bulk move starts with a burst. Seed 262445147: 165 to 190 ms in other bursts, and 450 in that one. |
| 3 | Many moves at once | Seed 81001: 1,000 moves raised the p99 from about 45 to 210 ms. |
| 4 | Collections | Seed 81005 has a timer per message: pauses of 30 to 40 ms, about three times a second on each node. |

A lower cost per message also raises the capacity, and so the rate. It cannot remove the first cause.

## Each change's own gain

**Moves are paced** (`MovePacer`, since [replaced](../design/background-work.md)), and **wait out a peak** (`PeakDetector`). The p99 in milliseconds of the 2 s around a bulk move, with four or five moves per variant:

| Seed | Neither | Paced | Both |
|---|---|---|---|
| 81000 | 223 | 287 | 219 |
| 81001, without bursts | 284 | 209 | 224 |
| 81004 | 418 | 304 | 423 |
| 262445146 | 337 | 307 | 262 |
| 262445147 | 390 | 376 | 297 |

In one run each of `hot-move --variants burst` with 1,563 moves, the other traffic's p99 fell from 247 to 77 ms, and the moves took 1.5 instead of 0.6 s.
A longer call also counts more undisturbed messages as sent during a move. The table had a fixed pace, which took a move of 30,000 idle mailboxes from 2.1 to 9.6 s or more.
With a pace that follows the queue's length it takes 2.9 s.

**The wait for a peak was removed** after becf9e6. The main job ran on three groups of 40 machines, each with both builds, for 100 s after 40 s:

| Build | p99 of all messages, ms | While moving | p99 of a move's duration |
|---|---|---|---|
| c12d852, with neither change | 154, 72, 137 | 220, 79, 124 | 276, 128, 183 |
| 013bce0, with both and further commits | 131, 94, 96 | 285, 129, 122 | 571, 384, 317 |

A move that waits for a slow period includes that period. The main job has not run with the pacing alone.

**Committed timers are in a hash table.** Their tree took 24% of the nodes' CPU time in seed 81005. The gain in latency was not isolated.

**Nodes with two or three cores copy survivors once**, in a young generation of at least 128 MiB. They had promoted log entries in flight, so each pause touched new memory.

| Load | Total pause of three nodes, ms: before | After | p99, ms: before | After |
|---|---|---|---|---|
| Seed 262445147 | 2,329, 2,076, 2,055 | 420, 450 | 299, 351, 247 | 202, 237 |
| Seed 1371308941 | 1,345 | 474 | 114 | 72 |
| `campaign` at 150,000 messages/s | 157 | 287 | 27 | 28 |
| `peer` at 400,000 messages/s | 418, 378, 412 | 465, 412, 279 | 24, 158, 30 | 59, 114, 25 |

One run of the first seed with the old collector options and a lower compiler priority also had only 348 ms of pauses, which we did not explain.

On three fresh seeds, single runs showed **no gain** over `658faf0f`: 139 to 128 ms (93100), 1,248 to 1,713 (93101, not sustained) and 86 to 172 (93102).

## Failures and wrong guesses

- We expected batching under CPU pressure to cause the tail of chains. Limiting it to 12 times the shortest entry, removing it, removing the limit on small batches,
  and shorter entry intervals all stayed within the noise on seeds 81000, 81002, 81004 and 81005.
- On one core, the parallel collector and tenuring thresholds of 0 or 1 changed the total pause by at most a quarter. A young generation of 256 MiB had pauses of 90 to 134 ms.
  Shenandoah raised the p99 to over 700 ms.
- On two cores, an untouched young generation of 924 MiB gave `campaign` pauses of 139 ms.
- In one run of seed 81005, a node's handler worker ran nothing for 2 s, and another's for 7 s while new worker processes started. The logs were not kept, and it did not recur.

## A hop and a hot mailbox

Three one-core nodes on one host, so there is no network delay. Each figure is one run.

| Measurement | Milliseconds |
|---|---|
| p50 per hop at 2,000 messages/s: a quarter of the difference between chain lengths 4 and 0 | 1.7, 4.1, 1.8 |
| Highest latency of `hot-move` after 5 s of warm-up, beside a campaign of 6,000 messages/s | 90, 26, 24 |
| The same for `658faf0f` | 19, 76, 95 |

## Messages that waited 10 s for a timer

In seed 93101, which has a chain and repeating timers, some acknowledgements took 10.0 s, the limit of a deferral. By the code, a round of queries for a later time
waited for a deferred message, and that message's timer waited for the round. Such a round now restarts. In one pair of runs with bodies of 100 bytes, the highest latency
fell from 10,420 to 1,724 ms. A scripted simulation with relays and pauses did not reproduce the wait, so there is no regression test.

## After logical time and packing

The question for the cluster: which kinds of shape are worst now? Seeds 89997716 to 89997735, recorded before the run, each on an eight-core virtual machine.

Commit 9b3a4307 was **not exact in four shapes, and three more had not ended when the machines were returned.** All seven have timers. The campaign had shown none of this.

| Result | Seeds, less 89997700, with the p99 in ms. A star marks machines that shared their CPUs. |
|---|---|
| Within 150 | 18* (122), 23* (116), 26 (60), 32* (53) |
| Above 150 | 16 (202), 19 (268), 24* (1,412), 27 (221), 29 (850), 30* (1,374), 35 (589) |
| Not sustained | 21* (6,513), 28* (24,724) |
| Timers had not expired at the check | 22, 31, 34 |
| Outputs had not arrived at the check | 17 |
| Unfinished | 20, 25, 33 |

The next question: are those seven exact once a [lost timer](../bugs/postponed-timer-lost.md) is fixed, and what do the fresh seeds 116553018 to 116553037 give?

At 9b92436d **all 27 were exact, but only 5 of the 20 fresh shapes were within 150 ms, and 5 were not sustained.** The worst p99 was 31,719 ms. No other build ran these seeds.

| Result | Fresh seeds, less 116553000, with the p99 in ms. A star marks machines that shared their CPUs. |
|---|---|
| Within 150 | 22 (69), 28 (23), 31 (36), 32* (134), 35* (96) |
| Above 150 | 20* (321), 21 (476), 23* (535), 24* (165), 26* (1,253), 27 (165), 29* (156), 34* (233), 36* (360), 37 (985) |
| Not sustained | 18 (1,202), 19* (29,917), 25* (28,082), 30* (31,719), 33* (5,546) |

The earlier seven gave 530, 405*, 24,658, 83,755*, 115, 217 and 5,210* in the order of their seeds, and three of them were not sustained. [Chains of relays](relay-chains.md) has the causes that were found.
