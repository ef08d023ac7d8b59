# Timers in logical time

## Problem

[The earlier mechanism](timers.md) reconstructed the order of expirations and messages from arrivals and from queries to every sender. Five passes
of fixes did not converge. A backlog or a stall hid real silences, a message that ended a silence was refused until the timers had run, and
watchdogs cost 19% of the campaign's CPU time. Logical time has replaced it. Older entries in `bugs/` name its classes and tests, which are deleted.

## The rule

Every message carries a **stamp**, its send time. Every input gives **promises**: all its messages with an earlier stamp are saved. A timer counts
from the **event time** of the run that sets it. Before each event, a group runs all timers that are due earlier. Without an event, the
**frontier**, the least promise of the inputs, permits a tick. The log holds the event times, so a rollback or a failover repeats the same expirations.

[Blocked time](blocked-senders.md), [marks](mark-intervals.md), [times from devices](supplied-times.md) and [the timeout of a client](client-witnesses.md) have their own entries.
The leader's side is in `core.shard.timer`, with `TimeSettings`. The replicated side is `RunStamper`, `ClockAligner` and `StageApplier`.

## State and invariants

| Part | Invariant |
|---|---|
| Offset | Each channel has a replicated one. Event time is stamp plus offset, so the gaps of a channel are exact. It changes only if a reading of the sender's clock contradicts it. |
| Steps of a mailbox's clock | They make up for a move or an outage, and postpone the timers that count from a run. Unless an only client has the lead, the wall clock must confirm a step, or a cycle would chase itself. |
| Pushed promise | Each batch has one for its client's stream to the shard. It covers only **acknowledged** messages, so it needs no sequence numbers. One query to an idle client refreshes it for all mailboxes of the shard. |
| Queried promise | Per channel. It is always valid, and is the fallback for a moved mailbox and for a channel that is delayed, blocked or 250 ms behind. |
| Limit | The frontier plus the tolerance W, replicated. The leader raises it just ahead of the batch that needs it, so a message is staged only while an input is really behind. |
| Stage | A message beyond the limit is saved and acknowledged, and gets its offset later, in the order of event times. A late one takes the last event time, so neither that nor `ctx.nowMs` decreases. |
| Full backlog | The stage takes half of `maxBacklogBytes`. The awaited input has nothing staged, so it passes, and a cycle keeps room to drain. |
| Relay | It learns the shortest timeout downstream, and then stamps each send with the event time of its run. It promises the least of its frontier, its pending events and its outbox. Marks travel with both. |
| Lookahead | A relay adds the delay of a message from another mailbox, up to W, so that time advances along a cycle. After 16 late hops a message takes the present. |
| Idle cycle | An answer has a tentative time for each depth, and a Bloom filter of the mailboxes upstream. A time holds at twice their number (`LinkPromises`). An answer never waits, so no cycle deadlocks. |
| Siblings | A relay's group that has sent runs at most W ahead of another (`SiblingOrder`), because both share the channels. |
| Plain HTTP | It has no stamps and no promises, so the shard's watermark and holds remain for it (`TimerHolds`). |
| Task | One that starts with an expiration also has the later messages and expirations. The planner ends any other before a known due time, and the worker before a run that a timer change of the task affects. A watchdog's resets are equal objects. |

`TimerChecker` and `EventTimeModel` judge every expiration and period of the random workload by the true send times, also through relays.
`PlantedBugTest` shows that they find a missed and a false alarm, a limit that is too high, and a relay's wrong promise. Behind a relay, they allow about four tolerances.

## Options and wrong guesses

| Option | Result |
|---|---|
| One cluster time, slewed toward the catalog's | Not built. An offset per channel needs no protocol, survives wrong wall clocks, and works in a site that is cut off. |
| A stopped clock runs fast until it is current | Built, and removed. After a block of 3 s, a gap of 9.5 s failed a watchdog of 10 s. |
| One clock per client, which stops while it waits | It could not describe several devices in one client. [The false alarms](../bugs/logical-time-waits.md) led to blocked time per channel. |
| A promise that covers the messages in flight | It saves a round trip per expiration, but the owner would have to track sequences through refusals and moves. |
| An idle client pushes a promise at the next due time | Not built. Watchdogs postpone their due times, so most such packets would be in vain. |
| One tentative time per answer in a cycle | A stale value circulated, and never became a promise. Hence one per depth. |
| A relay's clock is current once its frontier is | After a restart of all nodes, an old promise passed this test. The mailbox downstream missed the step that followed, and raised false alarms. The promise must be of the current term. |
| A stage as large as the backlog | The awaited client and the released stage together filled a ring for good. |
| The backoff of queries ends with a large step of the promise | It grew for healthy relays and outlasted each wait. A tester (a model) saw delays of 0.4 to 1.4 s at a hub. They are now at most 103 ms in the same script. |
| A tolerance of at least 100 ms | With a watchdog of 200 ms, gaps of up to 140 ms and paused nodes, a tester (a model) got 9 unmarked false alarms in one run. With a tenth of the delay, two runs had none in 218 alarms, and missed one at the start, before the delay was known. |
| Offsets within their measured bounds suffice in a cycle | With a round trip of 70 ms they cancelled a lookahead of 20 ms, and a timer stood still (3 of 3,000 seeds). A cycle that is stuck for 3 s binds or raises them at their upper bounds. |
| A client under CPU pressure delays its answers by 360 ms | That was harmless while only timers waited. On 120 VMs, rigs with an idle second channel stalled for up to 1.9 s. It is 40 ms now. |

## Measurements

**An idle second sender.** Three nodes and both clients share five cores. 200,000 mailboxes with a watchdog of 20 s get 20,000 messages/s in turn, for 30 s. Each row is one run, and had no alarm.

| Second sender of every mailbox | Server CPU per message, us | Packets/s | Each mailbox's longest delay, p50/p99/max ms |
|---|---|---|---|
| Closed | 80 | 12,200 | 4/16/58 |
| Idle | 75 | 12,800 | 4/14/39 |
| Idle, again | 87 | 13,100 | 4/10/32 |
| Frozen at the start | 95 | 11,700 | 375/5,233/5,503 |

So an idle sender causes no flood. A frozen one delayed the messages of one interval of 4.6 s, by **up to 5.5 s, and the goal was 5 s.**
A first run of the closed row shared its cores with tests, batched more, and took 31 us.

**Acknowledgements.** Four clients send to eight mailboxes that move every second and have due timers. The mean wait is 4 ms, also through a relay, and 7 ms with killed clients.

**Watchdogs in the full campaign,** on one 32-core machine, in three alternating pairs of 20 s. All runs were exact and sustained.

| Messages per server CPU second | Runs |
|---|---|
| Without watchdogs | 167,950, 172,122, 175,358 |
| With them | 144,076, 143,189, 145,710 |

**Watchdogs add 19%, as much as with the earlier mechanism. The goal is 5%.** These runs include the wait of a period for the next message, whose own gain was not measured.
A campaign of a tenth of that size added 16%. In its profiles, 43% of the difference was in the workers, 18% in the JIT compiler, 15% in reading and applying results, and 14% in
applying entries. No timer function in the node has over 2% of it. The option also adds heartbeats, eight fields per briefcase and handler code, which this comparison does not separate from the timers.

A later attempt did separate them, with a third variant: the option's heartbeats, briefcase and code, but no timer call and no `onTimer`. Three nodes on three shared cores got 120,000 messages/s for 12,000 mailboxes, and each figure covers 20 s after 35 s.

| Server CPU per message in ns (of which workers) | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| No watchdogs | 8,904 (1,387) | 12,245 (1,625) | 12,004 (1,663) |
| The option without timers | 9,004 (1,445) | 11,761 (1,650) | 11,625 (1,765) |
| Watchdogs | 8,560 (1,522) | 13,348 (2,105) | 12,729 (1,937) |

In round 1 the latency was two to three times as high, so larger entries hid the cost. In the other two, watchdogs add 9% and 6%, but 13% and 9% to the second row.
**So the heartbeats and the briefcase are not the cause, as we had assumed**; the timers cost 1,100 to 1,600 ns here, of which the workers have 170 to 450. That part, 1 to 4% of a message, is the floor for a handler
that calls `setTimer` for each message. The noise is as large as the goal, and nothing was removed.

## Weaker tests

The first two keep their strict forms as tests of N161.

- The cancellation in a busy ring of `WatchdogLimitsTest` passes 7 slow relays instead of 299 hops, because tolerances add up.
- `InterlockingCyclesTest` has a later deadline, and accepts an expiration with `busyCycle`.
- `WatchdogPathTest` allows 400 ms instead of 300 for the alarm after the loss of a move's source, and no longer requires that no alarm runs during a hold.

## Open problems

- **N160:** a relay stamps only after it has learned of a timer downstream. Stamps in every young mailbox would fix it, at a cost for all that have no timer.
  With event times in every mailbox that has one input, `bench shapes` without timers handled 226,235, 227,318 and 224,605 messages per CPU second, against 227,048, 230,184 and 231,546 (three cores, alternating).
  That was not kept: it would not cover a relay with several senders, whose sorting needs the timeout downstream, and its effect on blocked time and prediction was not tested.
- **N161:** each relay can add its tolerance to the time of a delayed message. Only a cycle needs that lookahead, but a replica does not know whether its mailbox is in one.
- A message to a quiet mailbox with an idle second channel costs a round trip to that client, and an entry. In the campaign on 120 VMs, those queries rose from 12 to 43 a second per site within 80 s,
  as rigs relocated. A dormant input could hold the limit only at the next due time. That would hide at most a silence that follows its first message.
- A hub asks each idle relay singly. With 2,000 of them and W = 100 ms, a tester (a model) measured 120 to 150 ms per message, and 15 ms with 0.6.0.
- A promise relies on uncommitted runs. If a handler sends only when its run is repeated, that message can be late.
- **N162:** after a restart of all replicas, a stale batch of a relay or of a Python client can still [follow the timer of a later run](../bugs/logical-time-random-seeds.md#a-clock-that-is-behind).
