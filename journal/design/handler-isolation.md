# Isolating faulty handlers

## Problem

Other mailboxes must keep their latency beside a slow, looping or allocating handler. Reading the scheduler and running
`bench isolation` showed four gaps:

1. A run of 1 ms is never preempted, so its groups stayed in the shared lane. One such group raised its mailbox's median
   latency from 5 to 17 ms.
2. All groups of isolated code shared a lane without preemption, so healthy ones waited for the timeouts of the others.
3. A loop could stall the shared lane four times before its code was isolated, each time for up to 125 ms, because class
   loading anywhere in the process extended the time slice.
4. Every shard of a node could run an allocating handler at once.

## Changes

| Gap | Change |
|---|---|
| 1 | `SlowCodeDetector` times only the code in which a watchdog tick lands. Timing every task would add two clock reads to tasks of about 1 us, and batch durations cannot tell which code was slow. |
| 2 | Isolated code uses a lane that preempts too. Only a group whose own run was preempted goes further. |
| 3 | Two preemptions isolate the code, and class loading extends a slice by at most 25 ms. |
| 4 | While one run grows the retained heap, other JavaScript runs pause after allocating 64 MiB. |

p99 of the healthy mailboxes, one run each on a dedicated 32-core machine. The host delayed the first run's virtual CPUs far
more (235 s against 7 s in total), so part of each difference is noise, as the first row shows.

| Handler | After change 1: 1 and 3,000 mailboxes | After all changes |
|---|---|---|
| Slow | 41, 44 ms | 16, 29 ms |
| Looping | 37, 279 ms | 12, 76 ms |
| Allocating | 116, 2,082 ms | 29, 779 ms |

On 8 cores of an overloaded machine, change 1 showed no gain above the noise for slow handlers. For loops on 3,000 mailboxes
the median fell from 2,255 to 55 ms once groups that were already queued followed their code to its lane.

## A bug found on the way

`HeapMeter` used the heap usage after G1's remark and cleanup pauses, which includes eden. A run that made only garbage then
failed as out of memory. It now ignores those pauses.

## Options not taken

- Resting a lane after each timeout frees its core, but `replaceGroup` waits for three failed attempts per group, so it
  slows the repair by the same factor.
- A low allocation limit for code that has run out of memory once would fail correct runs of that code.
- Allocation on thousands of mailboxes needs a separate heap, and so a process for long runs. That is not built.

## A false out-of-memory failure

A run that made only garbage was sometimes stopped for retaining about 200 MiB. The first guess was the baseline: it was the
usage after the latest collection, so memory allocated between that collection and the run was charged to the run. A test
reproduced that, and the baseline is now the whole usage at the start. But 3 of 16 test JVMs still failed.

The collector's log gave the real cause. A run "retained" 197 MiB just as a collection lowered the usage from 237 to
40 MiB. The watchdog read the current value and then the baseline, and the collection fell between the two readings. It now
reads the baseline first. Growth that other threads cause during a run can still be charged to it, if the run itself has
allocated as much.

## On V8 with free cores

`bench isolation --rate 30000 --duration-seconds 15` at `f610f9e`, once on each of two eight-core virtual machines: p99 of the healthy mailboxes.

| Handler | 1 mailbox, ms | 3,000 mailboxes, ms |
|---|---|---|
| Slow | 19, 13 | 22, 37 |
| Looping | 14, 12 | 40, 23 |
| Allocating | 15, 11 | 32, 20 |

The earlier 101 and 169 ms came from five cores of a busy machine, so this is no measured gain.

## Faults on many mailboxes

`benchmarks/faulty-groups.js` found four gaps. Each row has one run before and one after, with three nodes on six cores of a host
whose load was 16 to 70, so a factor below 2 is unresolved. Changes in one row were not measured separately.

| Arguments | Change | Longest wait of a healthy mailbox, ms |
|---|---|---|
| `java allocating 30` | Nested arrays are allocated with polls | 11,469; then 2,511 |
| | A run is preempted after 16 MiB | 1,706; then 221 |
| `java uninterruptible 30` | That, a stuck thread is given up after 50 ms, and the node keeps compiled jars | Most unhandled after 12 s; then 704 |
| `js uninterruptible 30`, `js aborting 30` | An early successor with isolates, and isolation at the first loss | 550 and 1,275; then 297 and 770 |
| `same uninterruptible 30` | A quarantine lane instead of the fault lane | Most unhandled after 11 s; then 5,424 |
| `same looping 3000` | Probes of 1 ms without pauses | Most unhandled after 11 s; then 4,329 |
| | Probes with pauses (kept) | 856 to 1,500 messages unhandled after 11 s |
| | The status reports the first timeout | Reported after 3.2 s; suspended after 6.6 to 7.2 s |

- Probes without pauses raised the p99 of other code from 45 to 186 and 245 ms. With pauses it was 55 and 73, beside 29 and 88 for the old lanes.
- A crash once blamed a healthy task that had only waited for a core. We infer that from a third of the traffic stalling for 10 s, which did not recur
  after blame required CPU time and the lanes paused by code.
- Quarantine processes compete with the attempts, so the first suspension of `js aborting 30` moved from 4.9 to 9.6 s.
- Wrapping built-ins was not built: `from`, `fill` and `map` ignore a termination on sparse or typed arrays, and any list would be incomplete.

`bench isolation --rate 30000 --duration-seconds 10 --warm-up-seconds 15 --faulty-mailboxes 3000` at `3e93f424`, on the same six cores:

| Handler | p99 in three runs, ms | One earlier run of `658faf0f` |
|---|---|---|
| None | 21, 20, 62 | 13 |
| Slow | 121, 104, 108 | 57 |
| Looping | 160, 90, 117 | 45 |
| Allocating | 63, 66, 111 | 31 |
| Decoding | 85, 82, 127 | 37 |
| Uninterruptible | 658, 667, 1,137 | 696 |
| Aborting | 1,644, 1,739, 1,516 | 1,116 |

The host had become slower: right after these runs, the slow row was 105 ms at `3e93f424` and 128 ms with the old lanes.

A new isolate takes 28 to 49 ms, and loading V8 with its first isolate 306 ms without a class archive. A run that ignores its stop holds its lane for
65 ms of CPU time before that. So a shared process cannot keep the wait below 100 ms in the last two rows.

## One loss of the shared process instead of three

On three cores that also ran the clients, aborting code on 3,000 mailboxes gave a p99 of 4.2 to 8.6 s. We suspected a regression, but 0.6.0 had 3.6 s there, and
its 1.7 s came from six cores. A trace showed that each node lost its shared process three times, and took up to 2 s for each.

| Cause | Change |
|---|---|
| A batch that was already queued ran the code again, and each shard learned by itself. | After two lost isolates in 5 s, the node evicts that code's tasks without running them (`LostIsolates`). |
| **Followers ran the faulty messages as warm-up samples.** They are exactly the uncommitted ones. | A follower samples only code whose cursors it has seen advance (`CodeProgress`). A rare poison message can still be sampled while its code warms up. |
| A process with one isolate, as on one core, did not announce that it needs a successor. | Only a dedicated process omits that. |
| The abandoned thread and the restarts of two isolated processes competed with the successor. | Nice 10 for that thread, and for the quarantine and fault processes of a shard with over 32 faulty groups. `CpuPressure` counts such time as idle. |

On those three cores, in one run each, the p99 was 2.9 s without the second change and 1.9 s with it. The others were not measured alone.

`bench isolation --rate 30000 --duration-seconds 10 --warm-up-seconds 10 --faulty-mailboxes 3000 --server-cpus 0-5 --generator-cpus 6-7` ran alternately on a 32-core machine
whose other cores ran other benchmarks. All runs were exact.

| Handler | p99 of 0.6.0, ms | With these changes |
|---|---|---|
| None | 58, 23, 28 | 49, 28, 26 |
| Slow | 145, 65, 57 | 81, 46, 66 |
| Decoding | 91, 56, 77 | 73, 83, 94 |
| Looping | 228, 209, 212 | 143, 95, 105 |
| Allocating | 356, 189, 350 | 319, 169, 190 |
| Uninterruptible | 1,145, 516, 817 | 372, 476, 619 |
| Aborting | 2,456, 1,759, 1,713 | 626, 539, 940 |

**The last four rows miss the target of 100 ms.** In the last two, the floor is one replacement of the shared process: 65 ms until the run is abandoned, about 300 ms for
the successor, and loading all groups into cold isolates twice. The looping and allocating rows were not traced.

Only a separate process for unproven code could avoid that replacement. It would add a process start to the first message of all new code, and would not help
against code that fails later. Excluding code after one loss was rejected too: one poison message would move all healthy groups of its code to new processes.
