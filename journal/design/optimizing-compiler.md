# The optimizing compiler on one core

## Problem

C2's code lowers the CPU time of a node's event loop by a third. But it compiled for 20 to 38 CPU seconds, the hot code ran in C1's slow profiling tier meanwhile,
and the load measurements took the compiler for a saturated machine. The p99 while moving was 1,130 ms.

**Result:** C2 now needs about 5 CPU seconds and saves a fifth of the loop, which is 2 points of the mean machine. The first 40 s were worse on virtual machines,
so one-core nodes keep C1 alone. The switch `POSTRIDER_RECORD_PROFILES` is deleted; commit 1a121b34 has it.

## Design

| Change | Why |
|---|---|
| Less inlining, and no unrolling, unswitching or vectorization | C2 needs a third of the time, for as good a loop. |
| An AOT cache with method profiles, which `postrider prepare` records | A recorded method waits for C2 in the tier that only counts calls. A saturated node that never gets to compile is then no slower than with C1 alone. |
| Time with a positive nice value counts as idle | Otherwise clients lengthen their batches and leaders shed mailboxes while a compiler fills the idle time. |

A node without profiles, or with its own heap or collector options, keeps C1 alone.

## On loopback

Three nodes on one core each, with TLS, 32,000 messages/s of which 20,000 to a hopping mailbox, and batches every 17 ms. The host was busy with other work.
The variants of this table ran **at the same time**, one on each node, in one run, with C2 under `SCHED_IDLE`. The first shared its core with the devices. Figures are percent of the core for the event loop.

| Variant | 0-10 s of load | 10-20 s | 20-30 s | 50-60 s | CPU seconds of C1; C2 |
|---|---|---|---|---|---|
| Less inlining, without profiles | 15.0 | 16.4 | 12.2 | 10.2 | 3.7; 6.8 |
| C1 alone | 11.5 | 18.9 | 16.5 | 16.1 | 2.8 |
| Less inlining, with profiles, eager | 9.5 | 12.8 | 11.7 | 10.8 | 3.9; 6.2 |

With default inlining C2 took 21 to 25 CPU seconds, and with profiles 15 to 21.

## What failed

- **`SCHED_IDLE` for C2 inverts priorities.** Beside a program that never sleeps, reaching a safepoint took up to 270 ms, against 14 ms for the nice value 10 on another node at the same time.
  A looping handler is such a program. The compilers keep the nice value.
- **Compiling recorded methods eagerly** (`AOTCompileEagerly`) slows a restart. Two kills each: a move to the restarted node ended after 3.4 and 3.4 s with C1 alone, 4.0 and 4.9 s with
  eager compilation, and 3.8 and 3.9 s without. The highest latencies were 151 and 116, 306 and 169, and 207 and 111 ms.
  It also did only a third of C2's work before the load, because most methods probably depend on classes that the load initializes. The switch still uses it, because the runs below did.
- Without uncommon traps (`PerMethodTrapLimit=0`), the loop was about a tenth slower, for the same compile time. With `Tier3DelayOn=0` and lower thresholds for C2, the first seconds were no better.
  Each is one run, without profiles.

## On small machines

Does the gain hold on virtual one-core machines, whose host throttles a saturated core, and does the first minute stay as good as with C1 alone?
20 machines in 8 sites ran 100,000 messages/s, half of them to one hopping mailbox, for 40 + 40 s, from about 25 s after their start. Times are p50 / p99 in milliseconds.

| Variant, in run order | Steal | Node's loop | Client's loop | Packets/s | First 40 s: all; moving | Next 40 s: all; moving |
|---|---|---|---|---|---|---|
| C1 alone | 11.9 | 11.1 | 7.1 | 476 | 77 / 644; 162 / 745 | 57 / 413; 126 / 383 |
| Profiles, eager, `SCHED_IDLE` | 5.2 | 8.7 | 5.9 | 503 | 30 / 201; 47 / 348 | 26 / 215; 38 / 345 |
| C1 alone | 17.8 | 11.2 | 6.8 | 465 | 42 / 1,000; 88 / 832 | 43 / 320; 77 / 296 |

The steal time differs so much that these latencies say nothing. C2 took 4 to 6 CPU seconds on a node, and 4 to 5 in a device process.
A run without profiles was lost to a misplaced JVM option.

A second cluster had two nodes per machine, the nice value 10, and C1's low thresholds. All runs were exact and sustained. The last two had another seed.

| Variant, in run order | Steal | Node's loop | Client's loop | First 40 s: all; moving | Next 40 s: all; moving |
|---|---|---|---|---|---|
| Nodes and devices, not eager | 9.7 | 8.0 | 5.6 | 35 / 487; 101 / 1,209 | 32 / 269; 75 / 412 |
| C1 alone | 6.2 | 10.3 | 6.8 | 28 / 136; 34 / 146 | 25 / 106; 33 / 162 |
| Nodes only, eager (the switch) | 6.5 | 7.8 | 7.4 | 28 / 205; 52 / 294 | 23 / 66; 29 / 104 |
| Nodes and devices, not eager | 9.5 | 8.1 | 5.8 | 36 / 293; 47 / 281 | 28 / 208; 37 / 138 |
| C1 alone | 8.8 | 10.1 | 6.7 | 41 / 335; 61 / 375 | 30 / 191; 47 / 165 |
| Nodes only, eager | 5.7 | 9.0 | 7.3 | 26 / 410; 35 / 569 | 25 / 96; 33 / 165 |

- For each seed, every variant with C2 had higher p99s in the first period than C1 alone. C1 alone missed twice the targets too.
- The compilers add 4 to 9 points in the first 40 s, when the first loads and moves need them. We suspect that the host throttles a core that they fill, whatever their priority; this was not isolated.
- The second period was best with C2 on the nodes only. With it in the device process too, the p99 of all messages was higher than with C1 alone; commit e6e39ec6 has that variant, which was the default until these runs.
- In the last run one machine stayed 100% busy, and its compilers took 31 CPU seconds instead of about 12. C1 still took 25% of its core in the second period. The cause is unknown.

## Compiling before the load

We hoped that a [wider synthetic load](warm-nodes.md#the-paths-of-real-traffic) would let C2 finish while a cluster forms. Three one-core nodes on loopback, with recorded profiles, waited 35 s
and then ran 12,000 messages/s. In that one run C2 had used 2.1, 1.8 and 1.9 CPU seconds before the load, and 3.9, 5.6 and 5.4 after 35 s of it, when it was still compiling.
Half to two thirds of its work therefore still falls into the first minute. The recording also adds a minute to each build.

## The floor

In a profile of ten virtual machines, the kernel has 22% of a node's loop and native code 16%. Interface dispatch, type checks and the allocation of lambdas have 12%, and no
Java method has 1%. Only a compiler can remove much of the rest, and this one's measured gain is a fifth of the loop. [The frame path](frame-path.md) took the one large part that could be rewritten.
JDK 25's cache holds profiles but no compiled methods. A JDK whose cache holds those would end the compilation under load.

## Not tried

- Limiting the compilers to a part of the idle time. HotSpot has no option for that.
