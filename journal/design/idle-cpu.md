# Idle CPU

Problem: a node with 200,000 idle mailboxes may use 2% of a core, and used 5.3% in its first minute.

## Sweeps and thresholds

200,000 mailboxes, four event loops per node, mean of three nodes, from 10 s after the set-up:

| Version | Window | Total | Event loops and disk threads |
|---|---|---|---|
| 16 sweep entries a minute | 100 s | 3.3% | 2.1%, 105 wake-ups a second |
| Sweeps collected into one entry | 100 s, at the same time | 3.9% | 1.3% between entries, 59 wake-ups a second |
| The same, later | 60 s | 4.5% | 1.6% |
| C2 thresholds 10 to 20 times higher | 60 s | 3.0% | 2.5% |

- A deferred sweep joins the next entry of its shard, so the order in the log is unchanged and a busy shard sweeps on time.
  A schedule of its own for idle shards would have let counters run early or late when traffic is intermittent.
- The guess that sweeps were the main cause was wrong. Their saving is smaller than the variation of the JIT compiler, which
  compiles each method on the heartbeat path when its count reaches the threshold. After five minutes the total was still 3.0%,
  and after 14 minutes 1.5%.
- Higher thresholds move the cost from the compiler to slower code. They were not kept: they miss the target too, and their
  effect on warm-up under load was not measured.
- Fewer heartbeats would lower both parts, but would delay the failover of an idle shard whose leader is frozen.

## Fewer wake-ups

A wake-up with cold caches costs 200 to 300 microseconds, whatever it does. These figures are from `schedstat` over 19 s, for three
nodes with four loops and 30,000 to 75,000 mailboxes on overloaded cores. Each row is one run and includes the rows above it.

| Change | Wake-ups of the loops per second | Event loops | C2 |
|---|---|---|---|
| None | 60-71 | 1.5-1.7% | 2.2-4.4% |
| Placement checks share the replication tick; a seed announces the cluster every 11 s, not every 0.7 s | 51-52 | 1.3% | Not measured alone |
| A follower answers an idle heartbeat together with its own; settled shards skip ten checks of eleven | 35-46 | 1.0-1.1% | 1.5-1.8% |

On an otherwise idle machine, alternating default runs gave 4.7, 4.5 and 4.85% before, and 3.2, 3.5 and 3.35% after.

- Heartbeat periods and election timeouts are unchanged. Only the response waits, so a leader notices a one-way partition up to
  0.6 s later; its followers elect a successor as before.
- A deferred response gives no round-trip time. Every eighth is therefore immediate, and so are all on links above 50 ms.
- The request to defer is a pattern in the sequence number, because the wire format has no spare field. Repeating the last sequence would
  have been simpler, but a duplicate must not count as a sign of life. Odd numbers were the first pattern; during an upgrade an old
  leader would have had half its reads delayed.
- An empty seed calls the other seeds before it can found a cluster, so only catalog replicas that are not seeds must announce often.

## The compiler

HotSpot compiles a method with C2 after 5,000 calls, however slowly they come, and one method of Netty can take over 100 ms.

| Option | Result |
|---|---|
| Keep Netty's channels, the transport and Raft with C1 (`-XX:CompileCommand=MaxNodeLimit,PACKAGE.*::*,1`) | C2 fell to 0.2-0.5% and the total to 1.4-1.9%. Added in `7b33f32` and removed in `02f4507`: that code is a third of the loops' time in `campaign`, whose loops saturate. Its cost there was not measured. |
| Send thousands of heartbeats at start-up | Not built: it only moves the cost out of the measured window, and adds to it. |
| Stop the heartbeats of idle shards | Not built: a frozen leader would delay timers. |

## Less inlining

C2 inlines the same chain of Netty and Raft calls into each of a dozen callers, and compiles each copy. Methods that run once
per frame gain little from that. Each row is three alternating runs on a dedicated machine, in run order.

| Change | Idle CPU, % | `campaign` p99, ms | `campaign` CPU per message |
|---|---|---|---|
| `dontinline` for whole packages (`d6f5b2c`), against release 0.2.0 | 2.5, 1.8, 2.2 before; 1.55, 1.45, 1.65 after | 49, 52, 50 before; 54, 45, 64 after | 3 to 4% more |
| Only for the large per-frame methods (`c5665e3`) | See [the measurements](../measurements/performance-0.4.0.md#idle-mailboxes) | 46, 36, 48 before; 35, 36, 52 after | Unchanged |

Whole packages included small accessors, which the loops call for every message. The first row's commits also differ in the
changes of [peak-throughput.md](../measurements/peak-throughput.md).
