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
| [Postponed commits](postponed-commits.md) | At most 10% | The bound is one pair with an age of 12 s for all groups |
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
few messages kept every page, and for longer than before, since compaction now starts later. The unit test had passed; a listing of the pages showed the cause.

## Tried without a gain

| Option | Result |
|---|---|
| Followers apply 100 ms of entries together, so that mailboxes and code stay in the cache | 3,284 ns for applying against 3,157, in one simultaneous pair with C1. Most mailboxes of an entry do not recur within 100 ms. |
| C1 inlines methods of up to 100 bytes, 15 levels deep | The loops took the same, relative to the generator, and the compiler 23 times as much |
| A timer effect of a task's last run skips the walk over the records | 52 ns against 43. Each send of a hot mailbox is followed by a timer effect, so the walk remains. |
| Huge pages for all of a node's native memory | 0 to 3% of a loop when collapsed during a run; 6,570 ns against 6,178 with `glibc.malloc.hugetlb=1` |

Rejected on estimates from the profile, each at most 1.3%: a mailbox's hot fields in four cache lines instead of six, one pass over a batch for admission instead of four,
a result item for a repeated watchdog, and a compiled encoder for briefcases. One task per mailbox remains at [3%](mailbox-scheduling.md), and was not built.

## The main job on 100 machines

Question: is the whole load sustained on 100 one-core machines, and if not, what fills their cores?
