# One-core machines, large clusters and a WAN

## Problem

The main job gives each one-core machine two nodes and 2,000 messages/s. By the roofline that is 2% of a core. The
first run on 30 virtual machines was exact, but every core was saturated, with a latency p99 of 1.1 to 2.0 s.

## Method

Three clusters of ten machines and four sites ran at the same time, one variant each, at 20,000 messages/s with moves.
Each row is **one** run of 20 to 40 s on fresh nodes. Processors differ by up to a factor of two, and one slow machine
sets a cluster's p99: nearly equal settings gave 124 to 346 ms. Only the first two gains below exceed that noise. All
runs were exact.

## Changes

Each row adds to the one above. Times are p50 / p99 in milliseconds.

| Change | Acknowledgement | Latency | While moving |
|---|---|---|---|
| None | 76 / 590 | 247 / 4,280 | 336 / 4,674 |
| Only the C1 compiler | 35 / 121 | 105 / 411 | 215 / 1,198 |
| A batch interval of 20 ms | 27 / 76 | 48 / 186 | 127 / 337 |
| A 12 MiB young generation, pre-touched heap | 25 / 69 | 42 / 150 | 155 / 404 |
| Compile thresholds at a fifth, a larger metaspace, no pre-touching | 24 / 65 | 37 / 124 | 101 / 252 |
| Log entries at least 18 ms apart | 30 / 61 | 66 / 116 | 96 / 179 |

The defaults are thresholds at a tenth and entries 15 ms apart.

**Compilers.** At 1,000 messages/s per node, methods reach C2's thresholds over minutes, and run as slower profiling
code until then. C1 alone also lowers a node's start-up from 12 to 9 CPU seconds.

**The batch interval** (`EventLoop.getBatchIntervalMs`) applies when a JVM has one processor. A self-clocked sender
makes batches just large enough for the core to keep up, so the core stays saturated at any rate. We chose a fixed
interval over one that follows the round trip because the latter needs queueing to grow. Its parts went in together,
so their separate gains are unknown:

- Clients and outboxes send one batch per shard and interval. A lone message still leaves at once.
- Only the faster follower gets each entry at once. The other gets them after five intervals, or after one in which
  nothing commits. Its connection carried 12 to 52 packets/s against 113 to 172.
- Outbox confirmations wait for the next entry, and commits by age come five times a second instead of a hundred.
- The client's loop collects messages every 4 ms, and the generator sleeps for 3 ms, instead of 0.5 ms.

**Collections.** Young pauses took 7 to 184 ms with the default size, and 3 to 13 ms with 12 MiB. The default metaspace
threshold caused a full collection of 270 to 350 ms.

**Entry pacing** raises the median by about 25 ms. Without it a shard wrote 113 to 172 entries/s. In the same round, no
pacing gave a p99 of 338 ms, and 10 ms gave 139 ms.

## Failures and wrong guesses

| Tried | Latency p50 / p99 | Conclusion |
|---|---|---|
| No Graal compiler, C2 on | 240 / 1,028 | We blamed Graal, but C2 was the cost. Graal stays on, and compiles a handler after a million runs. |
| C2 with 30 times its thresholds | 198 / 15,180 | All code stays in the profiling tier. |
| An interval of 10 ms | 71 / 518 | The machines with devices stay saturated. |
| An interval of 35 ms | 52 / 332 | No gain over 20 ms. |
| Removing the supervisor JVM | not built | It takes 1 CPU second at the start and 75 MiB, and appears in no profile. |

Entry pacing introduced a bug. An entry carried the time of its first command, so a timer set by a later command could
expire some milliseconds early. The simulator gives a third of its loops the interval: 150 seeds passed, and then 4 of
300 failed. Entries now get their time when they are proposed.

The interval has a cost where packets are cheap. Three nodes on two cores of a busy machine, over loopback, gave 49 / 294
with it, 23 / 156 without it, and 182 / 448 with neither it nor the compiler settings.

## A hot mailbox on a shared core

One mailbox offered 40,000 messages/s had them all acknowledged, with a p99 of 107 to 161 ms, but its two JavaScript
groups handled 20,000 to 26,000. The profile is flat: the interpreter's nodes, compiled by C1. Compiling sooner is
unlikely to help in the main job, because the hottest mailboxes move to another cold node about once a second.

## WAN

A hot mailbox's first moves across an 80 ms link paused for 250 to 279 ms, and later ones for 85 to 112 ms. Each sender
needed TCP, TLS and the request itself, three round trips, the first time that it met a destination loop. The source now
names the destination in its acknowledgements from the start of the move, and the sender connects meanwhile.
On a fresh cluster at 2,000 messages/s, the longest gap in acknowledgements was then 103 ms. At 50,000 messages/s the
median pause fell from 537 to 280 ms, but that run also had the destination's warm-up and more time between moves.

## Large clusters

[docs/scaling.md](../docs/scaling.md) has the tables. The median latency stayed between 55 and 65 ms from 30 to 1,000
machines. The bottlenecks were:

1. **The hottest mailboxes.** They get 2.5% of the whole cluster's traffic. At 1,000 machines, 29 sites had a latency
   above 3 s during the window, and 28 of them had sent more than 10,000 messages in some second. At 30 machines an
   earlier build failed from 7,500 messages/s per machine, with a hottest mailbox of 5,600.
2. **The directory's connections.** The first run on 1,000 machines passed the gate, and then deleted its mailboxes. Every
   leader reports deletions to all eight directory shards, so each of their machines was dialled by 2,000 nodes. One that
   we inspected had 5,141 TCP connections, the tunnels' included, sent 33,000 segments/s, and had 11% of its core left for
   the node. It did not recover, and we lost that run's figures, which were printed only after the deletion. Now they are
   printed before it, and an unanswered ping is repeated after a quarter of the outage, at most 10 s, instead of 0.5 s.
   We could not repeat the test. Reconnection still backs off for only 0.1 s, and forwarding directory updates through a
   few nodes would remove the cause.
3. **The seeds.** The second run failed during set-up, when a device process got no answer from the three seeds for 15 s.
   For the two reported runs each device process had two nodes of its own site as seeds. They ran on a fresh cluster, with
   the deletion taken out of the benchmark, beside 200,000 and 400,000 idle mailboxes of the runs before.
4. **Creation** took 22 to 34 s for 200,000 mailboxes. We did not profile it.

Unexplained: 15% of one site's outputs stalled for 21 s. That is close to the handshake timeout of 20 s, but the stall
also ended when the load did, so a missed wake-up is possible too.

About 1% of the nodes logged that their move warm-up timed out at the start. Sixty node processes on 16 cores of one
busy machine were exact at 20,000 messages/s with a crash, in 11.6 GiB.
