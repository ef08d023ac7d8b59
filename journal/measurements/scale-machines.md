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
makes batches just large enough for the core to keep up, so the core stays saturated at any rate. We first chose a fixed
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
| No Graal compiler, C2 on | 240 / 1,028 | We blamed Graal, but C2 was the cost. Graal stayed on. |
| C2 with 30 times its thresholds | 198 / 15,180 | All code stays in the profiling tier. |
| An interval of 10 ms | 71 / 518 | The machines with devices stay saturated. |
| An interval of 35 ms | 52 / 332 | No gain over 20 ms. |
| Removing the supervisor JVM | not built | It takes 1 CPU second at the start and 75 MiB, and appears in no profile. |

Entry pacing introduced a bug. An entry carried the time of its first command, so a timer set by a later command could
expire some milliseconds early. The simulator gives a third of its loops the interval: 150 seeds passed, and then 4 of
300 failed. Entries now get their time when they are proposed.

The interval has a cost where packets are cheap. Three nodes on two cores of a busy machine, over loopback, gave 49 / 294
with it, 23 / 156 without it, and 182 / 448 with neither it nor the compiler settings.

## A batch interval that follows the load

With the settings above, a machine was 70% busy at 2,000 messages/s: event loops 20 to 28%, tunnels 16%, log writes 12%,
handlers 5%. Nearly all of that is per packet or per log entry. At 12,000 messages/s the slowest machine was saturated. Its
handlers then starved, the hottest mailboxes first, with latencies up to 23 s while acknowledgements mostly stayed normal.

The interval now grows by half, up to 80 ms, in each 250 ms in which the machine is over 80% busy, and shrinks below 70%.
Ten machines, C1, one run each; latency p50 / p99 in milliseconds. The second row also had Graal's threshold at 50,000,000.

| Messages/s per machine | 2,000 | 12,000 | 20,000 |
|---|---|---|---|
| Fixed 20 ms | 63 / 164 | 145 / 12,812 | |
| Following the load | 58 / 131 | 110 / 263 | 161 / 437 |

A handler's time slice grows with the interval, because a group gets one slice per batch and a saturated loop submits few
batches. We did not measure that change by itself.

## C2 after all

Under C1 a handler run takes 5 to 6 us, and under C2 about 2 us. Rejecting C2 was right only for the first minutes. Ten
machines, p99 of the first run at 2,000 messages/s:

| Compilers | Fixed interval | Interval that follows the load, and 100,000 warm-up runs |
|---|---|---|
| C1 | 164 | 119-131 |
| C2 | 1,205 | |
| C2 at nice 19 | 615; a saturated machine never gets its code compiled | |
| C2 for the script packages only | 637 | 668 |
| The same with little inlining | | 186-235 |
| C2 with little inlining | | 225-269 |

We took the last, which needs no directives file and also speeds up the event loops. Thirty machines, one run each, p99:

| Messages/s per machine | 2,000, cold | 12,000 | 18,000 | 24,000 | 2,000, warm |
|---|---|---|---|---|---|
| C1 | 238 | 1,056 | 5,300 | 13,509 | 210 |
| C2 with little inlining | 287 | 313 | 578 | 6,775 | 157 |
| The same with the warm-up runs | 302 | 474 | 392 | 5,874 | 155 |

The warm-up showed no gain and was dropped. Graal started whenever a hot mailbox had made a million calls on a node, and took
20 to 45% of the core together with the compilation of its own code, so its threshold is now 50,000,000. With a young
generation of 40 MiB instead of 12, collections on a hot mailbox's machines fell from up to 8% of the core to about 1%.
A local cluster keeps C1, because it rarely lives long.

## A hot mailbox on a shared core

Release 0.1.0 handled 20,000 to 26,000 messages/s for one mailbox. Now one site can handle 61,000, of which
50,000 for one mailbox, at a p99 of 200 to 330 ms, but with no reserve. After a move or on a slow machine a backlog forms,
acknowledgements take 0.6 to 1 s, and the handled rate falls to about 15,000 until the hot set shifts. A profile of that state
is flat. Its largest new item is page faults for fresh message pages, at 4% of the JVMs' time. A move then copies the backlog
on the same core. Touching memory in advance is untried. [hot-mailbox.md](../design/hot-mailbox.md) continues from here, and replaces the
threshold of 50,000,000.

## Large clusters

[scaling-history.md](scaling-history.md) has the tables, and [wan-moves.md](../design/wan-moves.md) the moves between regions. The
bottlenecks, in the order in which they appeared:

1. **The hottest mailboxes.** They get 2.5% of the whole cluster's traffic. At 1,000 machines, 29 sites had a latency above
   3 s, and 28 of them had sent more than 10,000 messages in some second. With release 0.1.0, 300 machines barely sustained
   2,000 messages/s each; now they sustain 4,000, and 6,667 in one run of three (p99 of 1.6, 5.6 and 6.0 s). This is still the limit.
2. **Connections to the directory and the seeds**; see [directory-relays.md](../design/directory-relays.md). The runs on 1,000 machines
   needed seeds in each site and a benchmark without its final deletion.
3. **Creation.** Each directory leader must connect to every node.
4. **Formation.** A cold seed that shares its core takes minutes to accept 2,000 nodes.

Outputs to one site stalled for 21 s in a run on 1,000 machines, and for 20 to 49 s in one on 300. Handler starvation has that
signature at 23 s, but in the second run the site was idle while it waited. The virtual network had reported missing links for
one of its machines. Two of the delays were just over the handshake timeout of 20 s, so we looked for a stuck handshake:
7,000 TLS connections on loopback showed none, and in a later run on 300 machines the only handshakes older than 4 s were to
nodes that had just started.

We then reproduced the signature on 30 machines. While six machines had no links to eight others, for 25 s in both
directions or 10 s in one, sites had normal acknowledgements and a few outputs up to 26 s late. In such a fault the outputs of
mailboxes that have moved away cannot reach the results mailbox, whose leader keeps its quorum. Everything arrived within 3 s of the
links' return, so no connection or subscription stays stuck. Lost links fit the second incident, which does not prove them its cause.
Forwarding requests through a follower would hide such a fault; it needs a new request and is not built. A slow machine can
cause equal delays, but with slow acknowledgements: see hot-mailbox.md.

About 1% of the nodes logged that their move warm-up timed out at the start. Sixty node processes on 16 cores of one
busy machine were exact at 20,000 messages/s with a crash, in 11.6 GiB.

## Cold nodes

At 2,000 messages/s per machine, in the first run on 30 machines, C1 alone gave a p99 of 159 ms with 44% of the core idle. With C2
it was 251 to 445 ms with 27 to 32% idle: C2 took 10%, and the loops 22% instead of 19%. Neither a low priority nor delaying
the profiling tier (346 ms) closed the gap. C1 alone then failed at 30,000 messages/s per machine, with a p99 of 5.0 s against 0.8 s, so C2 stays.

## Ceilings

With mailboxes capped at 13,500 messages/s, 300 machines passed 24,000, 30,000, 37,500 and 47,000 messages/s each, and failed at
59,000. Nine clusters of 30 on the same machines then ran the last four steps, but we overwrote their results before saving more than
the end of the last line. They had had three minutes of load by then, against eight on 300 machines. Warm-up matters: an earlier
cluster of 30 failed at 45,000 after 70 s of load. There, the saturated machines were mostly those with a device process.

## Destinations by load

We suspected that hot mailboxes move onto saturated cores. In the prototype `a19b2f3`, the caller asks each shard of the target site for
its machine's CPU load, and takes one within 10 points of the least. Main job with a crash on 300 machines, fresh nodes for each run, seeds 1 to 3,
in milliseconds:

| | Latency p50 | Latency p99 | While moving, p99 |
|---|---|---|---|
| In turn (kept) | 83, 83, 84 | 428, 561, 499 | 1,078, 2,519, 651 |
| By load | 73, 73, 72 | 320, 406, 415 | 567, 4,465, 1,042 |

The suspicion was wrong on these machines. In 19,856 choices, a random destination was at 90% or more in 0.2% of the cases, and at 60% on average against
49% for the best. About 0.1% of all machine-seconds were saturated. The choice lowers the general p99 by a quarter, probably by avoiding the machines with
devices, but not the p99 while moving. No existing response carries the load, and a released node closes the connection on an
unknown request, so a real version needs feature negotiation on the path of every move. We removed it.

The unchanged code sustained all three cold runs, where `fc3981d` had a p99 of 4.6 s on another 300 machines. We did not run both builds on the
same machines, so the cause of that gain is unknown, and the prototype may gain more on slow ones. Warm nodes then sustained 4,500,000 messages/s
with the default skew. A repeat of the capped 14,100,000 has no verdict, because a virtual machine with a device process was lost during it.

## All sites reconnect

The simulator first showed a catch-up of 9 s with only 25 sites. Its partitions close no connections, so clients waited for a ping timeout that had
grown to a quarter of the outage. With the clients' connections closed, as TCP does, 30, 100 and 400 sites take 1.0, 1.2 and 5.4 s.

On 250 machines, the 400 device processes caught up 9 s after the last link had returned. Most acknowledgements needed 3 s. A second wave of outputs followed the
directory's elections, which took up to 8 s. A caller whose shard is unreachable asks the directory whether the mailbox has moved, so all callers
reconnect to its replicas at once: one accepted about 500 connections besides the tunnels' 500. Sending those lookups through relays would spread the handshakes.
We did not build it, because the burst ends by itself and no send failed.
