# Tail latency of the campaign

## Problem

At 2,000,000 messages/s the median was 14 ms, but p99 was 157 to 213 ms against a target of 50 ms, and 184 to 714 ms while
moving against 100 ms. In most seconds one shard answered 100 to 400 ms late, with no pause, task or disk write of that length.

## Evidence

A temporary patch recorded a histogram per second of each stage, and `ss -ti` sampled the connections.

- Half the cluster (two loops per node, half the rate) had the same load per loop and a p99 of 43 ms. So the load per loop
  alone was not the cause.
- In a slow second, a finished disk write waited 25 to 116 ms for its loop, although no task took over 32 ms. A loop that is
  64% busy needs almost twice the length of any slowdown to catch up, and an output passes through three to five log entries.
- About three fifths of a loop's work was applying entries for followers, for which no request waits.
- 69 times in 402 samples a connection had unsent data. One had waited 152 ms with nothing in flight and a window of 7 KiB,
  below the loopback segment size. BBR paced another's 470 KB at 130 Mbit/s.
- In a run that fell behind, 18% of all CPU samples were the kernel zeroing new pages; see
  [garbage-collection.md](../design/garbage-collection.md).

## Changes

Each row is three alternating runs of the commits before and after the change, on a dedicated 32-core virtual machine, all
exact. Figures are p99 in ms, in run order. An asterisk marks a run in which the host withheld the CPUs for over 50 s in all.

| Change | Window | Before | After | Moving, before | Moving, after |
|---|---|---|---|---|---|
| Touch the whole heap and keep its size (`2110918`) | 30 s | 1,015*, 213, 167 | 131, 213, 293 | 1,402*, 240, 184 | 300, 322, 298 |
| Followers and snapshots in the background, first snapshots staggered (`284975a`, `9256837`) | 30 s | 117, 213, 166 | 61, 95, 56 | 210, 356, 294 | 95, 130, 50 |
| Each loop confined to two or three CPUs of its own (rejected) | 25 s | 70*, 51, 51 | 203*, 112, 78 | 73*, 55, 68 | 246*, 184, 460 |
| Pause goal of 5 ms instead of 10 (`8dc8dc0`) | 60 s | 50*, 79*, 46 | 41, 37, 45 | 82*, 129*, 54 | 73, 38, 72 |

**Background tasks** gave most of the gain. A loop runs one when an iteration found no other work, or in every fourth
iteration. A follower applies 32 KiB of log per task, and regains normal priority at a lag of 4 MiB; a snapshot regains it
after 5 s. The leaders therefore see a loop that is about a third busy. CPU use did not change. The spike of 0.4 to 1.2 s
at the first snapshots also disappeared, but the two commits were not timed apart.

**CUBIC and a larger initial receive buffer** (`802b6d7`) took the samples with unsent data from 69 to 0, in one pair of runs
whose second build set `SO_RCVBUF`. They did not lower p99 alone: the "before" runs of the second row include them. The socket
now grows its buffer through `SO_RCVLOWAT`, because `SO_RCVBUF` disables autotuning and is capped at 208 KiB on many systems.

The first row shows no gain on a quiet host. It stays because it removes a feedback loop on a busy one. The last row is
confounded by the host; its one pair of comparable runs differs by 1 ms.

## Wrong guesses

- Snapshots saturate a loop. Shorter steps (`7fcf026`) gave nothing. A snapshot costs 150 to 250 ms of CPU over several
  seconds. A profile that showed twice as much had attributed unrelated inlined code to it.
- The disk. Twelve synchronous writers had a p99 below 3 ms, also on growing files and while other files were deleted.
- TCP was the whole cause. A two-process test with 1 MiB bursts never reproduced its stalls, either.
- Pinning helps. It doubled p99, presumably because a loop could no longer leave a CPU that another busy thread had taken.
- Pacing every command, not only messages and commits. In single runs on a busy host, it saved no CPU and raised the median.

## What remains

About one second in six still has a p99 of 50 to 130 ms. Loops wait for a CPU for 0.25 s per second in total although half
the cores are idle, and the pinned runs show that sharing a CPU produces such spikes. That is the likely cause; it is not
confirmed. Three later attempts gained nothing in alternating runs:

| Attempt | `campaign` p99, ms |
|---|---|
| JIT compilers at a low priority, or C1 alone | 45 to 69, above the default's |
| Compiling handlers after 2,000 calls instead of 50,000 (`f93d373`, removed in `a2b5f7f`) | 63, 57, 49, 70 before; 47, 104, 57, 66 after |
| A survivor space, as on smaller nodes | Within the default's range |

## Single slow seconds

The misses of release 0.4.0 come with a few seconds whose p99 is 100 to 390 ms. Where we recorded them, acknowledgements were also slow in those seconds.
In one traced second, hot mailboxes on six shards lagged at once and disk requests took three times as long. No handler was preempted or isolated, and no
collection exceeded 14 ms. The log grows onto new blocks for the whole run, so we tried checkpoints at this load (`8522f38`, removed). They cut the log from
10 to 4 GB, but did not remove the slow seconds. Three alternating runs on a dedicated machine, whose host was busy in the first pair:

| Variant | p99, ms | Moving p99, ms |
|---|---|---|
| Release 0.4.0 | 55, 64, 48 | 78, 134, 78 |
| Checkpoints from 6 MiB per period | 54, 78, 65 | 104, 88, 159 |

The nodes also deoptimize compiled methods about four times a second, among them `EntryBuffer.propose` and `Lane.takeGroups` in the traced second.
A short delay takes branches that were never taken before, so this may lengthen it. Compiling without such traps (`-XX:PerMethodTrapLimit=0`) is untried.
