# A hot mailbox on a shared core

## Problem

The main job's hottest mailboxes get 50,000 messages/s, have two JavaScript groups, and move about every 4 s. On 300 one-core
machines with two nodes each, the job had a p99 of 5.6 s, and "sustained" needs less than 3 s.

## Method

Four clusters of 30 machines ran at once, one variant each. A temporary patch of the generator gave each 270,000 messages/s,
with two mailboxes at 50,000, and 500 moves a minute. It reproduced the miss. Each figure is **one** run of 40 s, and all were
exact. One slow machine can set a cluster's p99: the unchanged build gave 5.0 to 9.5 s in a first run. Cluster A had such a
machine, so compare rows within a cluster.

## Roofline

Percent of the core in the seconds without idle time, in a first run, from the kernel's time per thread:

| Consumer | Measured | Floor |
|---|---|---|
| Event loops of both nodes | 20 | About 5: 1 us per message |
| Tunnels, disk threads of the kernel, log writes | 16 | About 4: 10 MB/s at 4 ns per byte |
| Steal time, which rises from 3 when the core is saturated | 13 | |
| C1 and C2 | 14 | 0 when warm |
| The device process, where the mailbox shares its machine | 16-18 | |
| Collections | 1-2 | |
| Handlers | 17 | 24-33 interpreted, at 2.4 to 3.3 us per run; 2.5 compiled, at 0.25 us |

Encryption and LZ4 were each about 1% of the nodes' samples or less. Interpreted handlers get half the time that they need.
Only compiled ones leave a reserve.

## Designs

Latency p99 in seconds, in consecutive runs on fresh nodes. "Batching" is the pacing of all commands, an interval of up to 160 ms,
senders that follow the round trip, and slower timers.

| Design | Cluster | First | Second | Third |
|---|---|---|---|---|
| Unchanged: Graal after 50,000,000 calls | A | 9.5 | 6.1 | 5.9 |
| Unchanged | D | 5.0 | 2.2 | |
| Interval up to 200 ms, slower timers | B | 8.6 | 2.6 | 5.7 |
| Truffle's runtime without a compiler, and the JVM's option for a lower priority of C1 and C2 | C | 13.5 | 4.2 | 4.4 |
| Graal after 50,000 calls | D | 16.3 | 1.3 | **0.5** |
| The same, with Graal warmed at start-up | A | 16.2 | 3.4 | |
| The same, and all commands paced | B | 12.0 | 5.4 | |
| The same after 200,000 calls | C | 9.3 | 2.3 | |
| All commands paced | D | 4.7 | 1.6 | |
| Batching | A | 4.6 | 4.7 | |
| Batching, C2 at nice 12 | B | **1.5** | 2.0 | |
| Batching, Graal after 50,000 calls at nice 19 | C | 4.3 | 1.3 | |

Compiling by measured rate is the wrong design: it starts Graal when the mailbox arrives, and finishes after it has left. Each
node made 10 or more compilations, of 1 to 19 s each on the busy core. Ordinary traffic has to trigger them, in idle time.

With both compilers at nice 14, paced commands and 160 ms, after 35 s of light load:

| Calls before Graal compiles | Cluster | First | Second | Then 30,000 messages/s per machine |
|---|---|---|---|---|
| 200,000 (chosen) | B | 2.4 | 1.0 | 0.5 |
| 1,000,000 | A | 4.7 | 4.5 | 9.2 |
| 1,000,000, with the compilers' time counted as load | C | 2.0 | 3.9 | 1.9 |
| 50,000,000 | D | 2.8 | 2.4 | 0.7 |

## What each change gains

| Change | Gain | Kept |
|---|---|---|
| Compiled handlers | 6-7% of the average core falls to 2% | yes |
| Pacing all commands on a busy core | 28 entries/s fall to 19, and 55 fsyncs to 45 | yes |
| An interval up to 160 ms, with senders that follow the round trip | 19 entries/s fall to 16, and 120 socket writes to 110. Not measured apart. | Only the interval. With both, the median rose from about 125 to 150 ms. |
| Leaving low-priority time out of the load | A median of 187 instead of 303 ms at 30,000 messages/s per machine, on different clusters | yes |
| 20 times HotSpot's thresholds for Graal's own classes | In a microbenchmark, about 2.5 instead of 3.5 CPU seconds until two handlers are compiled | yes |
| Warming Graal at start-up | In the microbenchmark, 3.5 instead of 7.5 CPU seconds, for 8 more at the start. None in the cluster. | no |
| Graal without inlining or without loop optimizations | Within the noise of the microbenchmark | no |
| A watchdog tick of 12 ms, and longer sleeps in the generator | About 1% of the core each | no |

## On 300 machines

The main job on fresh nodes, with one seed on the same machines:

| Build | Latency p99 | While moving, p99 | Highest |
|---|---|---|---|
| Both compilers at nice 14 | 7.9 s | 15.3 s | 15.7 s |
| Also throttling a backlog from the first copy round | 4.2 s | 10.1 s | 50.8 s |
| Also C2 at nice 5 (chosen) | 4.6 s | 8.3 s | 13.5 s |
| The same nodes after five minutes of load | 0.38 s | 0.61 s | 4.8 s |

The first build's second run had a p99 of 1.6 s. We stopped the second build's second run in its warm-up, to deploy the third.

**Throttling.** A hot mailbox stayed in a move for up to 20 s. A saturated source copies no faster than it accepts, so the rounds
did not converge. The second row also has the longer time slices of handler-time-slice.md, so the gain is not throttling's alone.

**Nice 14 was wrong for C2.** On one very slow machine it got under 1% of the core, the code stayed in the profiling tier, and the
machine stayed saturated. scale-machines.md had recorded the same for nice 19. Cluster A had shown it too, with a p99 of 5.0 s at
light load, which we put down to its slow machine. We also suspected that low-priority threads delay safepoints, but
reaching about 30 of them took 0.4 s in all.

## What remains

Cold nodes still miss. Nearly all machines without spare time also ran a device process. Choosing a move's destination by load
is in [scale-machines.md](../measurements/scale-machines.md#destinations-by-load). Compressing clients' batches is untried. On the slowest machine, leadership
returned three times in 11 s to a node that kept falling silent.
