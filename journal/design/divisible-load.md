# Divisible load

## Problem

At [full size](../measurements/time-budget-one-timer-mechanism.md), a few saturated machines decided the p99 while moving. Two mechanisms answered a busy machine. The [ranking](leader-ranking.md)
passed the whole shard on after two saturated seconds, which is how long a hot mailbox stays, and the next machine was often as slow. The [balancer](packing.md) moved 5 to 14 of 1,000 mailboxes,
because it knew only the cost of messages. Leaders changed nine times per 100 machines and minute.

## Design

Load never changes a leader. A leader whose machine has been above 65% in each of five seconds plans moves of its mailboxes: the fewest active shards with which each machine stays within 60%,
and otherwise the lowest highest load. It acts if that gains 10 points. Delegation, the claims of named machines and the scan for the node's own CPU time are deleted.

| Question | Choice | Rejected, and why |
|---|---|---|
| How does a whole shard's load leave? | Its mailboxes move, in about 3 s | A transfer. The old leader then has no shard, so it cannot take a part when the new one is slow too. |
| Several shards per site that are cheap to pass on? | Not built | Each active shard costs its leader 15 points and each follower 5. |
| What does a mailbox cost? | 2.5 us per message, its handlers' time, and 0.25 ms per request for it alone | 3 us and 0.4 ms, and then 2 us. A hot mailbox added 12 to 15 points to a packed leader on 160 machines, and about 20 on 499. |
| Which load does a caller see? | The higher of the mean and the last second | The mean over 8 s, which shows a quarter of the devices that arrived 2 s ago |
| How slow is a machine? | Steal time counts twice. A leader also measures how much load left with its mailboxes. | Timing a fixed computation; see below. Without the measurement, mailboxes alternated between two slow machines in the simulator. |
| Does a cheap mailbox avoid a busy shard? | Only above 85% | From 70%: one visitor activated a shard on the devices' machine. |
| Does ordinary load leave before a hot mailbox arrives? | No | Where a site has an idle machine, the hot mailbox goes there. Elsewhere a split frees under 5 points. |
| A site that packed on its devices' machine | The same rule moves it, and local clients count 10 points. | Detecting a client that has not connected to its own node. Its topology may predate that node. |
| A new machine, if no leader needs relief | A rebalancing policy levels the shards of machines with several cores, at its rate. | Always: every join would run `onArrival` for a share of all mailboxes. |

## Measurements

The question for the cluster: what makes a machine slow, and do moves of mailboxes alone relieve it sooner and more stably than changes of leader?

160 one-core machines in 64 sites, at `--rate 742000 --hot-mailboxes 3 --mailboxes 64000 --moves-per-minute 1600`, 60 s after 45 s, one run each on the same machines. Both were exact.
The hosts took 9 to 11 points on average. One hot mailbox's sender had a machine that was 100% busy with a third of the others' packets, and **did not sustain its load in either run**, so the p99s say nothing.

| | Transfers (6c7b2205) | Moves, before the corrections below |
|---|--:|--:|
| Elections; transfers among them | 23; 16 | 6; 3 |
| Rounds of balancing | 4 | 35 |
| Mean load, with steal | 49.6 | 52.0 |
| The two slowest moves of the other senders, in milliseconds | 1,507; 1,469, both during changes of leader | 623; 473 |

The remaining elections followed a leader's silence, on machines with about 40% of steal time.

**Slow machines are those with steal time.** A fixed loop took 240 to 350 us on nearly all machines, whatever their load. Steal time was up to 49 points over the minute, and nearly as high on idle machines
as on leaders, so it adds to a machine's load and does not multiply it. Arrivals of busy rigs on leaders with 38 to 53 points of it took 121 to 623 ms, against about 40 elsewhere.

**A split rarely helps.** Loads are without steal time, from 6 s before a round to 4 to 12 s after it.

| Round | Source | Destination |
|---|---|---|
| All mailboxes move | From about 50 to 25 | An idle machine: from about 20 to 55, and 65 to 75 during the moves |
| The 6 to 34 costliest move | Mostly falls by under 5 | Mostly rises by 15 to 25 |

The source then follows a second active shard, and its own batches get smaller as it gets time. The planner now charges both, so it splits only for the work of messages and handlers.

**The devices' machine is a bad destination.** Six of seven hot mailboxes that arrived there had a highest latency of 118 to 279 ms, although it stayed below 75%. A shard also counted as active for 10 to 20 s
after its traffic had left, which hid its fixed cost. That is now 2.5 s.

## Saturated sources

On 499 machines with a crash (a4b369d0, 7.7 points of steal time), the p99 while moving was **1,997 ms**, that of all messages 258, and there were 22 elections in 120 s. Twelve of the sixteen slowest moves left
a machine that was 75 to 100% busy, and the worst left the survivor of the crash. Hot mailboxes saturated leaders that had been 70% busy, and about a fifth of those at 60%.

| Cause | Change |
|---|---|
| The source accepted messages until it had the reservation, which took 60 to 430 ms. | It refuses them from the next batch, for at most 500 ms, and asks for no warm-up. |
| Each of a hundred refused channels repeated up to 16 KiB, every 2 to 32 ms. | A throttled channel retries with one message. |
| The penalties of the devices' machine outweighed the saturation of the leader. | Each predicted point above 70% counts 2.5 times. |
| In a site of two, the third replica was on the next site's first machine, which runs devices in the benchmark. So the own devices' machine got each entry at once. | It goes to the next site's last machine, and packing avoids machines with more replicas. This order suits the benchmark's layout; it gains nothing where clients run on the last machine. |
| A leader at another site passed the shard to the survivor, whatever its load. | On one core, only if the survivor stays within 70%, or below the leader. |

The question for the cluster: do these shorten the episodes of a crash? 160 machines ran the load above for 60 s after 30 s. Three sites of two lost their leader for 10 s.
Each build ran once, the new one first, and both were exact. **The changes were not measured separately.** Pairs are p50 / p99 in milliseconds.

| | Before | After |
|---|---|---|
| While moving | 90 / 3,480 | 50 / **670** |
| Ordinary mailboxes while moving | 47 / 2,077 | 32 / 288 |
| All messages | 24 / 1,254 | 23 / 186 |
| The first 30 s, without a fault: while moving; all | 42 / 219; 25 / 157 | **55 / 360; 26 / 239** |
| Steal time in those 30 s; in the window | 2.7; 3.5 | 3.6; 2.6 |
| Busy: with devices; without | 44.4; 40.7 | 39.9; 41.2 |
| Unsustained sites | 1 | 0 |

On loopback, with a real-time program that took 87% of the source's core, both builds had latencies of seconds and the leader resigned, so that experiment showed nothing.

## What stands in the way

Both machines of a site of two are often too busy for 50,000 messages/s: about 55% plus 20 points on the leader, or 40% plus 35 beside the devices, and hosts throttle from about 80%.
One departure from such a machine has over 1% of a run's moving messages. In the last run it was 760 ms, of which the source waited 234 for its starved worker. A hot mailbox's sender with 30 points of steal time causes 150 to 470 ms alone.

## Wrong guesses

- We expected the hundred remote mailboxes of a site to be the divisible part of its load, at 18 points.
- We expected machines to differ in speed, and planned to time a computation on each node.
