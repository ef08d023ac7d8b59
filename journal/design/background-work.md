# Background work

## Problem

Moves and repairs had one fixed pace each, and none knew what limited it.

| Work | Pace | Effect |
|---|---|---|
| Starting moves | Four per entry interval, and more in proportion to the queue | 50,000 moves under load: p99 of 8 s. Converging on one machine: 45 s, and leaders resigned in turn until the load ended. |
| A mailbox's copy | Six chunks of 256 KiB | 30 MiB over 20 Mbit/s: 0.7 to 2.7 s for other mailboxes, and two failovers |
| Snapshot, missed log, history | 1 MiB, 8 MiB and 512 KiB in flight | Not measured |
| Repair | After 5 s of silence | A planned restart of 12 s copied 291 MiB for 144 MiB of data. |

## One window

A queue at a link, a disk or an event loop shows in the response time, so `BackgroundWindow` needs no other signal. It halves the
unanswered bytes at 50 ms above the lowest response time, and otherwise grows up to fourfold per round trip. Requests shrink with it. A reservation counts as 4 KiB.

| Rule | Reason |
|---|---|
| A flow may always send more than its own new messages: twice for a mailbox, 1.25 times for a log. | A queue that others cause would keep the window at its minimum, and the copy would never end. |
| The remainder of a departed mailbox and entries that the quorum needs do not wait. | Senders wait for them. |
| Callers and copies take turns. | A single move would wait for a bulk move. |
| After 16 starts or reservations, the next run as background tasks. | A source has one window for each destination, and a destination many sources. |
| Queued moves fail with the started ones. | A silent destination would cost 15 s per window. |

`SendWindow` stays. It bounds live entries, which cannot yield.

The caller also repeated up to 4,000 unfinished moves per shard after each result. It now has 1,000 in flight, and the leader holds them for 250 ms.
The destination hashed each move's code, which took 5% of the node's time. These two changes were not measured alone.

## Measurements

Three machines with one core each and one core for the clients, on a host that other jobs kept busy. All runs were exact. Each figure is one run.
The mailboxes have two groups and get 50,000 messages/s.

| Case | Before | After |
|---|---|---|
| 50,000 move to the next site: the call | 16.3, 16.7 s | 16.2, 18.6 s |
| The p99 of its seconds | Up to 7.9 and 8.8 s | 270 to 410, and 210 to 490 ms |
| They converge on one site: the call, and the p99 of its seconds | 17.4 s; up to 45 s, also after the call | 14.4 s; 210 to 430 ms |
| 500,000 with one group move at 30,000 messages/s | | 108 s; mostly 260 to 400 ms, and two periods of 2 to 3 s that were not traced. A third came after the call. |
| `bench background`: the call and its p99 for `rotate`, `converge` and `crash` | | 15.9 s, 272 ms; 14.8 s, 310 ms; 14.9 s, 498 ms |
| 400 move off a saturated leader | 2.0, 2.3 s | 0.4, 0.4 s |
| 30 MiB over 20 Mbit/s: the slowest send of another mailbox, and failovers | 724 ms, 2 | 82, 100, 81 ms; 0 |
| That move's duration. The link needs 25 s for two copies. | 24 s, shortened by the failover | 28 s |
| A planned restart of 12 s: bytes copied | 291 MiB | 0, 0, 0 |

The main job ran alternately without and with these changes, with 6,000 mailboxes, 50,000 messages/s and 1,200 moves a minute:

| Figure | Before | After |
|---|---|---|
| p99 while moving, ms | 25, 44, 65 | 27, 27, 23 |
| A move's median duration, ms | 8.5, 9.3, 8.8 | 9.4, 8.7, 10.2 |
| Messages per CPU second | 33,832, 33,743, 34,275 | 33,477, 33,547, 33,195 |
| `hot-move` at 20,000 messages/s with a backlog, and with a briefcase of 16 MiB: median duration, ms | 106, 97; 146, 140 | 104, 108; 129, 136 |

**The target of 250 ms is missed.** A slower pace does not lower the p99, so the likely floor is batching. These machines are 55 to 60% busy without moves, and `CpuPressure` lengthens
batches from 65%. During the call they are 75 to 85% busy, and an output of a moved mailbox passes four batches of 30 to 50 ms. Moves take half of the node's
samples, in a flat profile: 19% apply them, and up to 19% collect garbage, because each arrival promotes about 4 KiB on each replica.

## What failed

| Attempt | Result |
|---|---|
| Add the source's batching delay to the target, so that moves relieve a saturated source | It was no faster there (0.4 to 0.5 s). The 50,000 took 13.1 s, but with a p99 of 380 to 540 ms. |
| A target of 30 or 20 ms | `rotate` took 35 and 55 s with the same p99, because the destination's entry interval alone exceeds the target. `converge` had 174 and 138 ms. |
| Halve only after 25 ms above the target | A simulated move over 8 Mbit/s took 13.0 instead of 13.3 s, where the link needs 8.2. The bursts to a deferred follower still empty the pipeline. |

The slower ramp exposed a wrong estimate: the remainder was the number of new events times the mean size of the whole backlog.

## Restarts

A node that gets SIGTERM tells all members, because the leader may change while it is away. Its replicas are then replaced after 60 s. A drain, a second
silent member or any message from its next process ends that wait. The price is that a machine which is stopped for good leaves its shards
with two replicas for 55 s longer. Ending the wait at the first message added a learner, because a recovering replica answers no heartbeat yet.

After a crash, repair still starts at 5 s. A replaced replica that its plan still lists now keeps its data for 30 s after it learns of the removal.
The leader adds it as a learner in that time, and it needs only what it has missed. A replica that was added again before it learned of its removal always took that path.

A member gets the snapshot if its missing log is 8 MiB larger. Before, it got the log whenever the leader still had it.

## Final runs

`bench background` at `b31064cc`, with one core for each node and one for the clients. Seven variants ran at once on a 32-core machine. All runs were exact.

| Variant | p99, ms | Duration, s | Target |
|---|---|---|---|
| `rotate` | 288, 284, 309 | 17.7, 18.5, 22.0 | 250 ms: missed |
| `converge` | 282, 269, 270 | 12.8, 13.4, 14.6 | 250 ms: missed |
| `crash` | 765, 722, 593 | 19.5, 22.3, 24.6 | |
| `burst` | 143, 82, 98 | 41.0, 41.7, 41.9 | 250 ms: met |
| `watchdogs` | 367, 575, 408 | 10.1, 9.6, 10.7 | 500 ms: missed once, after six earlier runs of 360 to 417 |
| `link` | 101, 97, 91 | 41.4, 41.3, 41.5 | 500 ms: met. The third run had two elections. |
| `restart` | 35, 32, 33 | 14.5, 15.1, 15.4 | Met: no replica was added. |

In three local runs of a script, a machine that joined got its even share of 850 of 3,400 mailboxes.

The link's elections were not traced, and may be transfers. Three local runs that shared their cores with another benchmark had two to eight, with a longest latency of 498 ms. The
move's 41 s were not compared with the script's 28 s above.

Six earlier runs gave 259 to 346 ms for `rotate` and 243 to 333 for `converge`, with medians of 71 to 111. The pace of moves was not changed again.

The [window of openings and the smaller one of ticks](fair-queue.md#expirations) were compared with their parent commit once each. Beside 100,000 messages/s, the watchdogs' p99 fell from 824 to 409 ms, and they took 12.4
instead of 10.1 s. A campaign of 1,000,000 messages/s on eight cores, with 15 s of warm-up, was exact but not sustained with either (medians of 9.6 and 10.4 s). Timer-heavy shapes were not compared.
