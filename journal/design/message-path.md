# The cost of a message in the node

## Problem

A campaign message took 6.9 us of server CPU time on a 32-core machine, against a target of 3 and a limit of 0.7. The plan was to remove whole passes over the
messages: one task for all groups of a mailbox, messages that stay in their entry, and [followers that do not apply](passive-followers.md).

**None of those three is in the product, and the target is missed.** The profile gave each of the first two about 3%. The changes below remove cache misses and copies instead.
They lower the time of the event loops, but **the campaign's total on 32 cores did not fall measurably**.

## Where the time goes

Three nodes with one shard each had 26,000 mailboxes and 260,000 messages/s on four cores, with C2, G1 and fixed pacing. These are ns per message of `39144358`,
from one profile of 20 s, without the JVM's compiler.

| Pass | ns | Pass | ns |
|---|--:|---|--:|
| Worker: bodies, handlers and checks | 740 | Applying messages, three replicas | 570 |
| Worker: tasks, prefetching and the hand-off | 580 | Applying commits, three replicas | 340 |
| Worker: encoding briefcases | 165 | LZ4, once and twice back | 350 |
| Planning and writing tasks | 440 | Log, sockets and Raft | 500 |
| Reading and completing them | 330 | Admission | 160 |
| Prediction | 210 | Timers, moves, snapshots, codecs, collection and the rest | 1,150 |

Most of it is waiting for memory. A dependent cache miss takes about 300 ns on these virtual machines, and an overlapped one about 20 ns. A mailbox's turn
touched about ten cache lines on each replica, and twelve more for its groups on the leader.

## Method

One process ran a shard of the campaign: a leader and two followers on one loop, the real worker and senders, and 16,666 mailboxes with 139,000 messages/s. It compressed
its entries, but had no sockets or disk. Two builds ran at the same time on two cores each, for 12 s after 26 s. The host's speed varied by a third between pairs, and by
about 3% within one. The senders, whose code did not change, show that difference. The first four rows had one client, the fifth 13, as on 32 cores, and the last two four.

## Each change's own gain

| Change | Before, ns | After, ns | Senders: before, after |
|---|---|---|---|
| A group's fields for each task are adjacent. Prefetching covers them, the committed timers and the sender's name. | 4,759 | 4,594 | 954, 954 |
| Unnamed senders have no digest, because no successor can compare it. | 4,629 | 4,598 | 987, 1,026 |
| Followers decompress into one array per loop, and prefetch for ticks. This is their time alone. Allocation fell from 975 to 554 bytes. | 692, 684 | 581, 587 | 939, 842; 846, 799 |
| The worker copies key blocks and reads expirations without V8's runtime. This is its time alone, in the same runs. | 1,276, 1,227 | 1,074, 1,054 | The same |
| Prefetching covers the fields of event times, and the worker copies a repeated timer effect. | 3,197, 3,658 | 3,083, 3,560 | 848, 841; 1,028, 1,024 |
| Channels are prefetched. One mailbox had 5,000 senders and 50,000 messages/s. | 4,671 | 4,050 | 1,443, 1,444 |
| A watchdog's reset is one store even if the sender changes. This is the leader's time, with five senders per mailbox. The total did not change. | 5,030 | 4,590 | 2,003, 1,999 |

## On 32 cores

These are three alternating runs of `39144358` and `e6c1d727`, which also has the new timers and frame path. All were exact. **The host starved the first pair**, which
sustained nothing, and delayed the second. Only the third was quiet.

```sh
bin/postrider bench campaign --warm-up-seconds 25 --duration-seconds 15
bin/postrider bench peer --server-cpus 0-11 --generator-cpus 12-23 --rate 7000000 --duration-seconds 12
```

| Figure | `39144358` | `e6c1d727` |
|---|---|---|
| Campaign: server CPU time per message, ns | Not sustained; 7,619; 6,772 | Not sustained; 7,756; 6,716 |
| Of which event loops | 4,598; 3,954 | 4,202; 3,580 |
| Workers | 2,217; 1,913 | 2,320; 2,067 |
| Collection | 211; 232 | 570; 389 |
| p50 / p99 while moving, ms | 77 / 164; 37 / 81 | 64 / 183; 33 / 98 |
| `peer` in overload: million messages/s | 1.65; 3.53; 4.81 | 3.25; 3.87; 4.91 |
| The same per CPU second, in thousands | 174; 318; 432 | 317; 353; 454 |

The loops take 9% less, and the workers 5 to 8% more. That rise is not traced; more and smaller batches are the suspect. Kafka Streams was not run.
Two earlier series of three pairs had 7,711, 7,294 and 7,058 ns against 7,042, 7,274 and 6,941 for `8411e9c4`, and 7,618, 6,813 and 7,239 against 8,144, 6,957 and 6,784 for `11e3acc4`.
The first pair of the latter was starved too.

## One batch of handlers per entry (reverted)

The large machine has two batches per entry, because ticks, due commits and delivered sends start their own. In `1e97eca8`, such a batch waited for an entry that was due
within 5 ms. A simulated dense stream then had 523 batches instead of 846, and the single shard took 2 to 3% less time.

On 32 cores, the batches per entry fell only from 2.2 to 2.0. A second rule awaited the next entry even if none was pending, and paused for 100 ms after a wait in vain. It left 2.2,
so it was in effect off. It took 7,208, 6,862 and 6,975 ns against 7,789, 6,669 and 6,903 for the first rule, with a p99 of 84, 64 and 67 ms against 157, 107 and 87. Neither rule is kept.

Wrong guess: that the wait could not delay an output, because its commit needs the next entry anyway. The cause of the delay is not traced.

## Tried without a gain, or not kept

| Option | Result |
|---|---|
| A message loop compiled for each code, so that V8 can inline its handler | 1,814 and 1,861 ns in the worker. V8 inlined neither handler. |
| A young generation of 1 MiB in V8 | 1,522 and 1,607 ns in the worker |
| LZ4 with an acceleration of 4 | 4,216 and 4,244 ns. Factors from 1 to 24 all took 1.0 to 1.2 ns per byte. |
| One reservation for a record's header and body; variable-length integers read without a branch | 4,724 and 4,837 ns |
| Prefetching the elements of a briefcase's arrays; letting V8 fold the check of its prototype | 1.3% and 1%, in two pairs each. Both could call a getter or a proxy, and so break R1 or R4. |
| An age limit of 4 s, with commits after 256 runs | **5.5%** in one pair. [Rejected before](postponed-commits.md) for its failover, which was not measured again. It also doubles the life of a page. |

## What stands in the way

- **One task per mailbox** was not built. It would keep the offset and the watchdog of groups that are in step in their mailbox, and copy them to the groups before any other use. That removes
  an estimated 200 of 4,260 ns and adds 60. A cold mailbox has only two or three turns between its commits, and would copy them each time.
- **Messages that stay in their entry** were not built. Storing takes about 70 ns per replica, mostly for the misses of the page's own lines, which one bulk copy would have too.
  The estimate is 100 ns for all replicas, after the leader has built the records for its worker.
- **Commits** are a fifth of the time: 0.12 per message, at about 8 us each, spread over encoding, the log and three replicas.
- **Pacing spends the gain.** Faster entries shorten their interval. In the two quieter pairs of `8411e9c4`, the large machine had 19 to 37% more entries and batches, and its CPU time fell by under 2%.
  It was not measured with fixed pacing.
- **Several senders per mailbox** cost more since their messages are merged by event time: 9,554 ns against 7,330 in one pair, with five senders and 12 messages/s for each of 5,000 mailboxes.
