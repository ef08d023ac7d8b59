# Slow and flapping leaders

## Problem

A commit needs the leader's own fsync ([restart-rule.md](restart-rule.md)), so a leader with a slow disk, processor or network set
the latency for as long as its fault lasted. A node that kept failing got its shards back after every failure.

## Design

| Question | Choice | Rejected without a run |
|---|---|---|
| What is measured? | At random moments, the wait for the loop and the log, and the age of each follower's oldest unacknowledged entry | Latency per entry, which undercounts stalls; samples at ticks, which fall into step with a CPU quota |
| Distant or delayed? | Subtract the lowest round trip seen, which rises by 1 ms per 10 s | Site labels, which say nothing about a link |
| Would another leader be faster? | Each follower reports its own delay plus a ping to the other. The gain must be fourfold. | Trying it, which would move every shard when all links or disks slow down |
| When does leadership return? | After a failure, at once. After a resignation or a second failure, after 4 s without a fault, doubling to 64 s. | A fixed wait, which delays every restart |

## Results

p99 of outputs from the fault's fifth second, in ms. One `bench failover` run each on a busy host, at 60,000 messages/s before and
20,000 after.

| Fault | Before | After | Baseline of the run after |
|---|---|---|---|
| 2 s fsync | 6,955 | 24 | 18 |
| Frozen for 150 of every 200 ms | 166 | 40 | 21 |
| Frozen for 1 of every 4 s | 882 | 21 | 19 |
| 100 ms of network delay | Not run | 25 | 33 |
| 640 KiB/s per link | 7,197 | 41; **3,627 at 60,000** | 18 |

Runs on 30 to 60 loaded one-core
machines without injected faults had up to nine resignations each, at delays of 40 to 1,094 ms.

## Congested links

The leader's query waited behind up to 8 MiB of entries per shard, and the answers behind the entries of the other nodes' shards. A transfer also needs
the successor to have all 4 MiB of pending entries. `SendWindow` now halves a follower's window while its responses to heartbeats are over 200 ms late, and
admission follows the quorum's window. The age of the oldest unacknowledged entry was rejected as the signal, because a slow disk needs a large window.

| 640 KiB/s per link | Before | After |
|---|---|---|
| `CongestedLinkTest`: until the leader changes, simulated s | 13.0 | 3.8 |
| `bench failover`, 60,000 messages/s, one run each: p99 from the fifth second, ms | 9,691 | 33 |
| The same: highest latency, ms | 11,487 | 3,157 |

**The test was marginal.** It failed once in CI after an unrelated change. Of seeds 1 to 30, 12 to 15 exceeded its 5 s. Traces showed three causes:

- The window shrank only at ticks, and only after a response, so each direction queued up to 2 MB. The query then took 2 to 3 s. A member that has answered nothing for 500 ms now has the minimum window at once, which admission follows.
- The successor was chosen by its latency alone, which is often a tie. It could be the follower that lagged by 1 MB, and the transfer was refused each time. The leader now tries the other one too.
- The full window held back the last small entries, so `TimeoutNow` overtook them and was ignored. A transfer now sends its target all remaining entries.

| Attempt | Seeds over 5 s | Median | Longest |
|---|---|---|---|
| None | 15 of 30 | 5.0 s | 9.8 s |
| Also shrink the window when the last tick's heartbeat is unanswered (not kept) | 13 of 30 | | 9.4 s |
| Send no further entries while that heartbeat is unanswered (not kept) | 9 of 30 | | Over 15 s, twice |
| The second and third change alone | 13 of 30 | 4.8 s | Over 15 s |
| All three | 0 of 460 | 3.2 s | 4.4 s |

**Cost.** After a pause of both followers of over 500 ms, the leader needs one more round trip to reach its full rate. This was not measured on real processes.

## Failures

- The successor returned leadership within 0.2 to 0.4 s, before it had any sample of the slow node. Hence the wait after a resignation.
- Idle shards have no entries to measure, and oscillated. The slow node now refuses an offer by its own delay.
- A flapping follower raised the leader's figure for its own delay, and was then judged against that.
- With a window of twelve ticks, checked at every third, a starved node resigned after 6.3 s (p99 193 ms), because its ticks stretch too.
