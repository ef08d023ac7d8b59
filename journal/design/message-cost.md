# The cost of a message, third attempt

## Problem

A campaign message took 7.0 us of server CPU time on 32 cores, against a target of 3 and a limit of 0.7. [The second attempt](message-path.md) had left it unchanged.

## Where the time goes

These are ns per message. The threads' times are from `/proc`, and the parts from one profile each: async-profiler for the nodes, and perf with V8's symbols for the workers.
Three nodes shared four cores of a busy host, with 26,000 mailboxes, 260,000 messages/s, C2, and an entry every 8 ms. The JIT compilers are excluded.

| Part of `2112a0a4` | ns | Part | ns |
|---|--:|---|--:|
| Sockets, epoll, frames, RPC and Raft | 1,020 | Applying messages on the leader | 130 |
| Log writer and snapshot writer threads | 610 | Applying messages on two followers | 440 |
| Admission | 90 | Decoding and applying commits, three replicas | 390 |
| Prediction | 260 | Timers' wake-ups | 80 |
| Encoding entries; LZ4 once and twice back | 130; 330 | Worker: handlers | 330 |
| Planning tasks and sending batches | 470 | Worker: bodies, checks and the task loop | 690 |
| Reading and completing results | 330 | Worker: prefetching; encoding briefcases | 200; 170 |
| Collection | 180 | Worker: hand-off | 280 |
| Moves, snapshots, outboxes and the rest | 630 | **Total** | **6,760** |

## Each change's own gain

| Change | Gain | Method |
|---|---|---|
| V8's heap in huge pages (`HeapPages`) | 10% of the worker | One of three equal workers was collapsed during a run. All three had taken 139 ms per second; then 134 and 145, against 152 and 160. |
| One hidden class for the briefcases of a code | Megamorphic loads fell from 123 to under 16 ns | Profiles |
| No sender's name for a message that only passes to another method | 66 ns | Profiles |
| No call of `getPrototypeOf` after each task | 23 ns | Profiles |
| [Postponed commits](postponed-commits.md), **removed later** | At most 13% | The bound is one pair with an age of 12 s for all groups |
| Due commits join the batch of an entry | Batches per entry fell from 1.73 to 1.56 | With the postponement, at fixed pacing |
| A hot mailbox has its own pages | Peak memory fell from 1,488 to 1,226 MiB, and new pages from 33 to 13 ns per message. The total did not change. | One simultaneous pair on one-core nodes, with 100,000 messages/s to one mailbox |
| **The rows above, on 32 cores** | **8,069, 7,060, 7,014 to 6,382, 6,298, 6,344** | Alternating; the host starved the first run. The workers fell from 2,040 to 1,510. |
| Timers' runs join the next entry's batch (`TimerBatching`); live timers are prefetched, and their queue is hashed | Batches per entry fell from 2.2 to 1.7, and the total from 6,178 to 6,127 | One pair on 32 cores; the host starved two more. It had 20% more entries, and a p50 / p99 of 27 / 71 ms instead of 31 / 117. |
| A request's buffer is not copied again for its last fields | 40 of the client's 660 ns on one core | The profile before the change |

### Hidden classes

A field that first exceeds a small integer replaces its object's hidden class. V8's inline caches count the replaced ones toward their limit of four, so the handlers
of any briefcase with a few timestamps became megamorphic for good. `--log-ic` showed that. The limit is now 12, and a new briefcase is replaced by its decoded copy, whose fields are in the object.

**The copy alone made things worse.** It added a hidden class, and the decoder's arrays boxed every number, because their allocation site had seen strings.
Write barriers rose from 28 to 65 ns. Arrays of numbers now have a site of their own, which also helps every mailbox that has moved.

### Pages

The first rule gave every long inbox the hot pages, and **memory rose to 1,741 MiB**. The inbox of the results is long too, because its subscriber acknowledges after 8 s. Its
few messages kept every page, and for longer than before, since compaction started later for the postponed commits. The unit test had passed; a listing of the pages showed the cause.

## Tried without a gain

| Option | Result |
|---|---|
| Followers apply 100 ms of entries together, so that mailboxes and code stay in the cache | 3,284 ns for applying against 3,157, in one simultaneous pair with C1. Most mailboxes of an entry do not recur within 100 ms. |
| C1 inlines methods of up to 100 bytes, 15 levels deep | The loops took the same, relative to the generator, and the compiler 23 times as much |
| A timer effect of a task's last run skips the walk over the records | 52 ns against 43. Each send of a hot mailbox is followed by a timer effect, so the walk remains. |
| Huge pages for all of a node's native memory | 0 to 3% of a loop when collapsed during a run; 6,570 ns against 6,178 with `glibc.malloc.hugetlb=1` |

Rejected on estimates from the profile, each at most 1.3%: a mailbox's hot fields in four cache lines instead of six, one pass over a batch for admission instead of four,
a result item for a repeated watchdog, and a compiled encoder for briefcases. One task per mailbox remains at [3%](mailbox-scheduling.md), and was not built.

## Against release 0.6.0

Three alternating runs on 32 cores, all exact. The host delayed all but the last. **`5d3b05c0` still postponed commits**, and the next section measures the product without that.

```sh
bin/postrider bench campaign --warm-up-seconds 25 --duration-seconds 15
bin/postrider bench peer --server-cpus 0-11 --generator-cpus 12-23 --rate 7000000 --duration-seconds 12
```

| Figure | `47bc3f33` | `5d3b05c0` |
|---|---|---|
| Campaign: server CPU time per message, ns | 7,282, 7,726, 8,097 | 6,630, 6,309, 6,182 |
| Of which event loops | 4,097, 4,089, 4,309 | 3,703, 3,742, 3,594 |
| Workers | 2,405, 2,487, 2,440 | 1,675, 1,570, 1,438 |
| p99 while moving, ms | 449, 259, 783 | 352, 146, 240 |
| `peer` in overload: million messages/s | 3.39, 2.45, 4.00 | 3.00, 2.76, 3.76 |
| The same per CPU second, in thousands | 344, 352, 506 | 354, 394, 396 |

`peer` has not improved, and Kafka Streams was not run. Without watchdogs, one run of the campaign took 5,092 ns against 6,127, so **they still add 20%**. At fixed pacing they
doubled the worker's wake-ups before `TimerBatching`. The rest is spread over a briefcase with 13 fields instead of 4, stamps, timer changes in commits, and ticks.

## Without postponed commits

What does a message cost after their removal, and is a kill still slower than in 0.6.0? Three alternating runs on 32 cores each had the campaign above and then this kill:

```sh
timeout 100 bin/postrider bench failover --faults kill --rate 2000000 --warm-up-seconds 20 --duration-seconds 8
```

**The host delayed every run**, the first pair most. All six campaigns and the three kills that finished were exact.

| Figure | `47bc3f33` | `df5aae54` |
|---|---|---|
| Virtual CPUs' wait for the host, campaign and kill together, s | 1,256, 250, 305 | 1,027, 270, 307 |
| Campaign: server CPU time per message, ns | 7,400, 8,100, 8,167 | 9,039, 7,999, 7,203 |
| Of which event loops | 4,124, 4,240, 4,663 | not recorded, 4,442, 4,313 |
| Workers | 2,312, 2,453, 2,659 | 1,197, 1,065, 1,804 |
| Rate sustained | yes, no, yes | **no, no**, yes |
| Handled messages/s, in thousands | 1,998, 1,965, 2,007 | 1,640, 1,995, 2,066 |
| p50, ms | 30, 89, 95 | 6,296, 1,992, 65 |
| p99, ms | 92, 839, 206 | **17,089, 15,794, 1,204** |
| p99 while moving, ms | 95, 1,127, 253 | **18,334, 18,612, 3,863** |
| Peak resident memory, MiB | 12,988, 13,776, 15,255 | 17,199, 18,796, 14,929 |
| Kill: acknowledgements resume, ms | timeout, 560, 681 | timeout, 657, timeout |
| Highest output latency, ms | timeout, 2,204, 2,221 | timeout, **11,520**, timeout |
| Catch-up, s | timeout, 4.2, 3.5 | timeout, **49.2**, timeout |

A timeout is a run that the limit of 100 s ended before its report. That limit was too short; the earlier comparison allowed 150 s. In their last seconds, these runs had
a p99 of 33 s for `47bc3f33`, and of 8 to 11 s and 4 to 7 s for `df5aae54`.

- **No gain in CPU time is shown.** The medians are 8.0 us against 8.1. The only pair in which both sustained the rate had 7.2 against 8.2. The other two runs of `df5aae54` measure overload.
- **The tail latency was worse in every pair**, by a factor of 6 or more, with similar waits for the host. `5d3b05c0` had shown no such regression.
- **The kill is undecided.** The one outage is within 0.6.0's range, which itself rose from 332 to 423 ms on the earlier host. Recovery after it was much slower.

The cause was [the cost of logical time in overload](../bugs/overload-collapse.md). The kills are not comparable, because only those of `df5aae54` had watchdogs.

## Release 0.7.0

[The manual](../../docs/performance.md) has the commands, the kills, and three alternating campaigns of the final `ac5ab77b` and `47bc3f33`: 6.0 to 6.5 us against 7.5 to 7.8.
The same sequence ran the load without timers, `bench campaign --baseline --warm-up-seconds 20 --duration-seconds 20`, against the reference `c6cc75f`. All were exact and sustained.
The host delayed the older commit more in every pair, so the latencies favour the newer.

| Figure | `ac5ab77b` | `c6cc75f` |
|---|---|---|
| Wait for the host, s | 31, 21, 63 | 111, 120, 173 |
| Server CPU time per message, us | 5.3, 5.5, 5.5 | 6.4, 6.9, 6.0 |
| p50 / p99, ms | 33 / 92, 24 / 56, 36 / 137 | 40 / 172, 28 / 139, 57 / 300 |
| While moving | 37 / 90, 26 / 56, 48 / 163 | 59 / 198, 50 / 173, 91 / 340 |

An hour earlier, the host starved one of three campaigns of `bb76b5cf`:

| Figure | `bb76b5cf` | `47bc3f33` |
|---|---|---|
| Wait for the host, s | 160, 82, 27 | 50, 84, 68 |
| Sustained | **no**, yes, yes | yes, no, no |
| Server CPU time per message, us | 9.0, 6.5, 6.5 | 7.3, 8.4, 9.4 |
| p50, ms | 3,385, 40, 38 | 38, 1,123, 248 |
| p99, ms | 10,338, 137, 102 | 401, 6,345, 1,015 |
| p99 while moving, ms | 12,255, 273, 151 | 635, 15,434, 1,163 |
| Peak resident memory, GiB | 18.8, 12.3, 12.2 | 14.9, 17.6, 17.1 |

| ns per campaign message | `47bc3f33` | `bb76b5cf` |
|---|---|---|
| Total | 7,295, 8,353, 9,372 | 9,001, 6,464, 6,544 |
| Event loops | 3,995, 4,329, 5,242 | 5,141, 3,870, 3,991 |
| Workers | 2,214, 2,236, 2,844 | 1,523, 1,612, 1,650 |
| Sustained | yes, no, no | no, yes, yes |

The sustained runs differ by 11%, most of it in the workers. One earlier pair on a quieter host had 6,146 ns for `6767f4f6` against 7,603, with a p99 of 73 ms against 128.

| `peer` on 12 cores, in turn | Kafka Streams at 500 ms | `47bc3f33` | `c5a50dba` |
|---|---|---|---|
| Wait for the host, s | 845, 20, 24 | 102, 44, 1 | 75, 29, 0 |
| Million messages/s sustained, in steps of 10% | 1.44, 2.31, 2.31 | 3.37, 2.88, 4.03 | 3.37, 3.63, 4.03 |
| Thousands per CPU second | 165, 258, 249 | 314, 270, 409 | 346, 336, 380 |
| p99 of the worst window, ms | 1,309, 685, 722 | 490, 583, 1,076 | 410, 1,135, 815 |

`peer` has not improved. Without the starved round it has 1.6 and 1.7 times the rate of Kafka Streams, whose other commit intervals were not run.

**One task per mailbox, and one owner for a mailbox's hot state, were not built.** In a new profile with C2 and 20,000 mailboxes, planning, sending and completing
tasks took 1,100 of 8,800 ns, of which one task could spare only a part. No Java method had over 200 ns, and that one is the cache miss on the mailbox.

## The main job on 100 machines

Is the whole load sustained on 100 one-core machines, and if not, what fills their cores? One run of `6c060157` had two nodes per machine, devices on 40 of them, no crash, and 30 s after 45 s.

It was exact and handled 2,009,000 messages/s, but **six device processes did not sustain their rate**. The p50 / p99 was 87 / 4,534 ms, and 486 / 6,668 while moving.

| Percent of the core | With devices | Without |
|---|--:|--:|
| Node's loop and log writer | 14 | 29 |
| Worker | 1 | 7 |
| Devices and their client | 23 | 0 |
| Network tunnels and kernel threads | 31 | 28 |
| Steal | 8 | 7 |
| **Busy** | **81** | **74** |

The mean machine has room. The tail comes from twelve machines at 95 to 100%, from which the host took 14 to 34%, while others were at 50%.

## What stands in the way

The lowest figures on 32 cores were 6.1 us, and 5.1 without watchdogs, both with postponed commits. Without them, the lowest was also 6.1 us. From a profile of such a build:

- The kernel takes 950 ns, for 230 entries a second on each shard and their frames. Freed CPU time became 20% more entries.
- Finding and prefetching mailboxes, groups and briefcases takes about 500 ns. A run is looked up four times: for the prediction, and on three replicas.
- LZ4 and array copies take 490 ns, collection 350, and the JIT compiler still 270 after 25 s.
- The workers take 1,500 ns, of which the handlers are about 300.

No other method has over 70 ns. In overload, when batches are large, a message still takes 4.3 us, so pacing alone cannot reach the target.
The p99 cannot reach 20 ms either: the senders' interval is 17 ms at this load, and the entry, its replication and the output's entry take 5 to 6 ms each.
Reaching 3 us needs fewer entries, which costs latency, and replicas that do less, which costs failover time.
