# Pacing at full load

[batch-once.md](batch-once.md) replaced these modes.

## Problem

A leader proposed an entry in every loop iteration. At full load, system calls, wake-ups and log writer threads took about
a quarter of a node's CPU time, and a third of a client loop's.

## Measurements

`campaign` at 2,000,000 messages/s, one exact run per row. Each pair ran on one virtual machine.

| Pair | Entries of a busy shard | Batches of a busy client | Server cores | Client loops busy | p50, ms |
|---|---|---|---|---|---|
| 1 | Unpaced | 2 ms | 13.3 | 61% | 19.1 |
| 1 | 2 ms, and no preallocation | 2 ms | 12.1 | 61% | 17.1 |
| 2 | 2 ms | 2 ms | 11.9 | 68% (ZGC) | 16.4 |
| 2 | 2 ms, Parallel collector | 4 ms | 11.6 | 59% (ZGC) | 18.9 |
| 2 | 3 ms | 4 ms | 11.2 | 52% (G1) | 18.2 |

## Decision

3 ms from 8 MiB/s per shard, and 4 ms from 32 channels per batch. Lighter traffic is not delayed.

More event loops did not help. With 6 or 7 per node instead of 4, each was 45 to 50% busy instead of 62%, but the servers
took 13.5 to 13.7 cores, and p99 was 177 and 613 ms in runs that also had disk stalls or steal time.

## Near the peak

In `peer`, wake-ups, frames and log writes still took 27% of a node's CPU time with a 10 ms interval (2,800,000 messages/s,
368,000 per CPU second). The interval had little effect, because each new route flushed an entry.

From 300,000 messages/s per shard, all commands except the steps of a move now wait for 12 ms or 512 KiB. That rate is above
the campaign's hottest shard, so only a shard that is near the capacity of its loop pays the latency. With this, one run at
4,800,000 messages/s handled 509,000 per CPU second, with a p50 of 46 ms and a p99 of 123 ms.
That run was the best: later searches on another machine ended at 3,150,000 to 3,770,000 messages/s (docs/performance.md).

## Under light load

Confirmations of sends now join the next entry instead of making their own, and a lone message does not wait for the response to the
one before it. By calculation this saves a tenth of the entries at 1,000 messages/s. It was measured only on a busy disk, which
hid any gain.

A mailbox's first output needed five entries in series: the message, the commit, opening the channel, binding the route, and
the send. The channel now opens while the commit is replicated. The send cannot also overlap the binding: after a failover and
a deletion of the destination, a new mailbox of that name would get the message a second time. This change (`95e65ab`) was not timed by itself,
and was [undone](../bugs/k59-run-for-unsaved-send.md).
