# Failover time

## Problem

Acknowledgements must resume within 1 s of a crash and 2 s of a freeze, and latency must be normal within 5 s. The suspects
were loading tens of thousands of briefcases, running uncommitted events again, and all shards of the failed node going to
one survivor.

## Findings

At 1,000,000 messages/s on a dedicated 32-core machine, the worst output latency exceeded the outage in acknowledgements by
only 50 to 300 ms. Briefcases load when their first message arrives, so neither loading nor repeated runs needed a change.
A freeze cost the election timeout, 1.2 to 1.5 s.

## Silent failures in 500 ms

A packet costs about 0.3 ms of CPU on a small machine, and collections there pause a node for 70 ms and more.

| Option | Result |
|---|---|
| A follower probes a leader whose heartbeat is overdue | Added later. An idle shard fails over within 1.15 s in `IdleShardTest`. Secondary nodes and a leader's first 10 s are exempt, since they often pause that long. |
| An idle subscriber leaves a request with a follower | Added later. It costs a connection and two requests in two minutes, whereas shorter polls would cost requests all the time. |
| Heartbeats every 100 ms | Six times the idle packets; rejected without a run |
| A follower probes whenever a stream of entries stops | Two more packets per entry on a quiet shard, and no help for an idle one; rejected without a run |
| A follower probes when a caller pings it | Chosen. Callers already ping followers when the leader is silent, so a working shard pays nothing. |

The caller waits twice its recent response time, 100 to 250 ms, and then at least 40 ms for a ping to the leader. The follower
waits three recent round trips, at least 200 ms. A pause must therefore last 340 ms to cause a failover. Without callers, the
election timeout applies as before.

One `bench failover` run each, on six cores of a busy host. The runs before had 60,000 messages/s and those after 20,000.

| Fault | Acknowledgements resume before, ms | After |
|---|---|---|
| Freeze | 1,514 | 366, 375; 395 at 60,000 |
| Isolation from the other nodes | 2,526 | 393, 406 |
| Kill | 81 | 54 to 122; 107 to 129 at 60,000; up to 574 on overloaded cores |

- **Isolation first gained nothing** (2,594 ms): the leader still answered its clients' pings. It now confirms its leadership
  first if no follower responds.
- **Outputs then still took 2,434 ms.** The first guess was directory reads, which did have the fault. The cause was that the leader's empty polls
  kept a subscriber from ever seeing silence. With redirects from an isolated leader they took 506 ms.
- **A kill did not get measurably faster.** The election takes 8 ms in the simulator, but ends 30 to 100 ms after a real SIGKILL. The
  suspect, not confirmed, is that Linux frees a process's memory before it closes its sockets.

## Spreading the shards

The follower that times out first tends to do so for all shards of a node.

| Option | Cost |
|---|---|
| The other follower waits half a heartbeat | Up to 300 ms more if the chosen one has the shorter log; rejected without a run |
| The chosen follower refuses one pre-vote from an equal log and campaigns at once | Half a round trip |

With the second, the seven shards of the failed node split three to four in each of six faults. The split without it was
not recorded.

## Bounds for the deferred commit

`ShardSettings.commitAgeMs`, with 50,000 mailboxes at 150,000 messages/s on 8 cores of a machine with a load average of 30
to 100. Two alternating `failover` runs and one `campaign` run each, all exact:

| Bound | Worst latency after a kill, minus the outage | Catch-up after a freeze | Messages per CPU second |
|---|---|---|---|
| 0.2 s | 406, 191 ms | 2.4, 1.8 s | 28,700 |
| 2 s | 436, 558 ms | 2.1, 2.5 s | 29,800 |
| 10 s | 920, 830 ms | 1.4, 2.2 s | 29,300 |

Only the first column rises above the noise. At this rate fixed costs hide the CPU difference, which
[deferred-commit.md](deferred-commit.md) measures in the worker alone. The bound stays at 2 s: 10 s nearly doubles the delay
after a crash, and 0.2 s is not needed for the target.

[faults-on-small-machines.md](../measurements/faults-on-small-machines.md) has the shared isolate and the held pings.

## A false failover after six minutes

In eight minutes on 40 machines, two shards of a seed node failed over exactly 360 s after its start. It had no pause, and no follower had found it silent.
The followers' connections to it as a seed had been closed as idle, and any closed connection with the leader's node id started an election. One to
another event loop of that node could do the same. Only the connection that carries the leader's entries counts now.

Earlier ten-minute runs had counted only the logged silences and resignations, so they could not show this.
