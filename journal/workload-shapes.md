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
