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
