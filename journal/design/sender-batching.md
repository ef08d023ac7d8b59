# Sender batching

## Problem

One producer thread should send 700,000 messages/s of 100 bytes over 200,000 channels. That is 3.5 messages/s per
channel, so nothing is amortised within a channel. A lone message should still leave at once.

## Design

- Producers copy into 64 KiB segments under one lock. The first message wakes the loop, which then polls every 0.5 ms
  until a poll finds nothing.
- A channel holds a pooled buffer only while it has unacknowledged messages. An idle one took 310 bytes of heap.
- One queue per shard forms batches across all senders. A batch leaves at once if the shard is idle or the batch has
  256 KiB; otherwise after a quarter of the response time, between 2 and 20 ms.
- A refused channel leaves the queue and rewinds, so it delays no other. After a refusal for capacity it probes with
  16 KiB instead of its 2 MiB window.

## Measurements

Three local nodes with 12 shards on 12 cores, one JavaScript group, 99-byte bodies, channels drawn uniformly (the worst
case for caches). The 32-core machine had a load average of 25 to 92 from other work, so rates say little. The figure
compared is the CPU time of the client's loop per message. Variants alternated in one process, 3 s each. These runs
checked that every message was acknowledged, not the handlers' results.

The first version took 1,500 to 2,060 ns and reached 370,000 to 650,000 messages/s. We had estimated 500 ns. The
profile showed the time on the first load of each object: a message touches five objects in three phases, and each
cache miss stalled alone.

| Change, producer unthrottled | ns per message | Messages/s |
|---|---|---|
| Hand over all segments in one task | 1,547, 1,205, 1,713 | 635,000, 808,000, 574,000 |
| Two segments per task | 1,561, 1,514, 1,386 | 627,000, 646,000, 710,000 |
| Also read a segment's channels in a short loop first, so that misses overlap | 1,352, 956, 1,111 | 711,000, 1,016,000, 881,000 |

Two segments per task gained no CPU time. It stays because it bounds how long responses wait for the loop.

| Further change, 700,000/s offered, load average about 90 | ns per message |
|---|---|
| None | 2,201, 1,762, 1,686, 1,830 |
| The same read-ahead for pooled buffers, batch building and acknowledgements | 1,937, 1,711, 1,464, 1,390 |
| Also a release store instead of a volatile store per acknowledgement | 1,636, 1,255, 1,346, 1,496 |

No run sustained the offered 700,000/s: they reached 300,000 to 570,000. A paced producer costs more per message than
an unthrottled one. The producer itself takes 400 to 900 ns, and allocates nothing until the loop falls behind.

## What did not help

We guessed that system calls per batch explained the paced case. They did not, as far as this machine could show.

| Pacing | ns per message at 700,000/s offered | At 20,000/s |
|---|---|---|
| 2 ms (kept) | 1,558, 1,843, 1,566 | 14,000, 13,500, 14,900 |
| 2 ms, deadlines of all shards on one grid | 1,494, 1,793, 1,899 | 15,800, 14,000, 17,700 |
| 4 ms on a grid | 1,534, 1,562, 1,922 | 14,400, 14,500, 16,300 |
| 8 ms on a grid | 1,772, 1,674, 2,056 | 10,800, 11,700, 12,300 |

At 20,000/s, 8 ms saved a fifth of the loop's CPU time and raised the median acknowledgement from 7.8 to 9.6 ms. Its
effect on the servers (3.1 to 3.5 cores against 3.5 to 4.8) needs a quiet machine to confirm.

## Blocks instead of buffer objects

In `peer` at 3,600,000 messages/s the generator fell behind and did not recover. Its clients had exhausted their pools of
buffer objects, each collection promoted 300 MB in 90 to 150 ms, and the heap grew to 8 GiB. Prefetching buffers took 12% of
the generator's CPU time, and G1's refinement threads 8.6%.

| Change | Removes |
|---|---|
| A buffer is a position in one of eight shared arrays | Allocation, a write barrier and two cache misses per run |
| A batch records the size of each run | Reading the messages again when they are acknowledged |
| Queues of channels are replaced when empty | A memory fence per message |
| One prefetching pass per reference, also to the application's listener | Serial cache misses |

At 3,400,000 messages/s the generator went from 5.9 to 4.1 cores (one run each), together with a sampler without a branch
and a faster check of scalar values. The changes were not measured separately. In the microbenchmark of apply-path.md the
senders went from 1,190 to 658 ns per message.

Not tried: keeping messages only in their batch, and copying them to the channel on a refusal. It saves a copy, but needs
the present buffers as a second mode for exactly the overload in which speed matters.
