# Timers in logical time

## Problem

[The earlier mechanism](timers.md) reconstructs the order of expirations and messages from arrivals and from queries to every sender. Five passes
of fixes did not converge. A backlog or a stall hid real silences, a message that ended a silence was refused until the timers had run, and
watchdogs cost 19% of the campaign's CPU time.

## The rule

Every message carries a **stamp**, its send time. A sender also gives **promises**: every message with an earlier stamp is saved. A timer counts
from the **event time** of the run that sets it. Before each event, a group runs all timers that are due earlier. Without an event, a promise
permits a tick. The log holds the event times, so a rollback or a failover repeats the same expirations.

**It applies to a mailbox with an `onTimer` handler whose only open channel belongs to a script or a Java client.** All others still use the earlier
mechanism: those with a second channel, even of the same client, with a relay upstream, or with a sender behind HTTP. So do the messages of a client that waits in a way
that its clock cannot show (`ClientClock.endEventTimes`).

## State and invariants

| Part | Invariant |
|---|---|
| `ClientClock` | Stamps and promises never decrease. The clock stops while the application waits for the cluster and sends nothing, and never makes up for it. |
| Stamp | The low 32 bits, inside the message's length, so code that only skips runs ignores it. `Append.clientTime` has the high bits. |
| Pushed promise | It covers only **acknowledged** messages, so it needs no sequence numbers, and holds on arrival whatever happens to its batch. Each unacknowledged message is in a batch in flight, in the stream's queue, or in `DelayedChannels`, which are the exceptions. |
| Coverage | A stream's promise covers a mailbox only after that shard has accepted a message for it (`lastMessageClockMs`). Only the newest promise counts, and only if its batch followed a response of this leader. |
| Queried promise | Per channel, through the client's poll. It is always valid, and is the fallback for an idle stream, a moved mailbox and an exception. |
| Binding | `clockChannelId` and `inputOffsetMs` are replicated. Event time is stamp plus offset, and the offset is fixed, so gaps are exact. Only an unpredicted run binds, and the prediction of a run says whether it has event times. |
| Mailbox's clock | Each batch and tick clamps it into the bounds that they give for the client's present. So the earlier mechanism can take over at any moment, and a timer that counts from a run is on the client's scale. |
| Steps forward | They are time in which the mailbox's clock stood still, and postpone the timers that count from a run (`isEventBased`, `clockJumpMs`). A step of over an hour binds again instead. |
| Record | An extension of 12 bytes holds the event time and `ctx.nowMs`. A task never mixes records with and without it. |
| Task | The planner ends it before a message that follows a known due time (`minTimerDueMs`). The worker ends it before one that follows a timer which the task itself has set. A timer effect names its run, counted from the task's end, so a watchdog's resets are equal objects. |
| Expirations | They commit at once, because the cursor cannot show them. `getDueHandler` finds one before a message from the committed timers, as the planner does from the live ones. |
| Second channel | The leader logs `UnbindClock` only after it has seen the channel. Batches that skipped `SilenceGate` precede that command, and so still get event times. Clients keep reporting silences, and timers keep their sender masks, for this switch. |
| A client that leaves logical time | Its promises say so. The client may be awaiting the run of its last stamped message, so each timer waits as long as that message did, but at most for its delay after that run. A later leader uses the replicated time of the commit. [Earlier versions](../bugs/logical-time-waits.md) raised false alarms here. |
| Client gone | The earlier mechanism's holds and marks apply, but the tick has an event time. Late messages keep their stamps, so the silences among them still count. |

`TimerChecker` judges each committed run by the simulator's true send times. It skips clients that wait for acknowledgements, which have
scripted tests. `PlantedBugTest` shows that it finds a missed and a false alarm, and `ModelShards` asserts that no stamp breaks a pushed promise.

## Options and wrong guesses

| Option | Result |
|---|---|
| One cluster time, slewed toward the catalog's | Not built. A fixed offset per binding needs no protocol, survives wrong wall clocks, and works in a site that is cut off. |
| A stopped clock runs fast until it is current | Built, at a 16th, and removed. After a block of 3 s, a gap of 9.5 s failed a watchdog of 10 s, which 0.6.0 passed, and timers expired early. The price: a timer is late by all blocks during its delay. |
| Any unacknowledged message stops the clock | It is the earlier heuristic, and hides a silence inside an outage. The client knows whether its application can be waiting. |
| `ctx.nowMs` lags after a stop, and catches up | Built and removed. It was 11 s behind in all mailboxes of a client, and ran backwards at a new binding. It is the true wall time now. |
| Every open call stops the clock | A thread that followed a log hid every silence of its client. Only calls that a healthy cluster answers at once count now. |
| One clock describes every application | Wrong in three cases, which a model found with real processes and which 0.6.0 passed: one thread flushes while another sends, a device awaits a handler's reply, and a client keeps sending beside one stuck channel. The first two gave unmarked false alarms at a failover, and the third hid silences. Such clients now leave logical time for good. |
| A promise that covers the messages in flight | It saves a round trip per expiration, but the owner would have to track sequences through refusals and moves. |
| An idle client pushes a promise at the next due time | Not built. Watchdogs postpone their due times, so most such packets would be in vain. A query costs four packets, but only for a timer that is really due. |
| Binding with the client's lower bound for the shard's clock | After an idle connection that bound is low by 0.1% of the idle time, and a timer was early by as much if its sender then closed. |
| One byte per stamp | Not tried. It needs an escape for long gaps, and a second parser of runs. |

Two checks measured the lateness of timers with `ctx.nowMs`, which is now the due time: the campaign's gate and the black-box checker. Both use `Date.now()`.

## Cost

The full campaign on one 32-core machine, before and after the change, in three alternating pairs of 16 s. The host withheld 240 to 1,600 CPU seconds from each
pair of runs, so **these figures show no gain, and decide nothing.** All runs were exact. A star marks one that was not sustained.

| Server CPU time per message, in us | Before | After |
|---|---|---|
| With watchdogs | 20.6\*, 7.3, 6.8 | 8.0\*, 6.9\*, 8.1\* |
| Without | 6.9\*, 5.2\*, 6.0 | 6.5\*, 5.4, 6.1 |

A small campaign, with 4,000 mailboxes at 40,000 messages/s and 100 moves a minute, ran on both commits at once, each on two cores of a busy machine. All runs were exact and sustained.

| Server CPU time per message, in us | Before | After |
|---|---|---|
| With watchdogs | 24.4, 25.5, 21.0 | 24.6, 26.3, 23.3 |
| Without | 23.2, 23.2, 18.6 | 22.9, 23.5, 20.7 |
| The watchdogs' share, added | 5, 10, 13% | 7, 12, 13% |

**So logical time has saved no CPU time yet, and may cost 1 to 3% more.** The goal is 5%. In a profile of the nodes, queries no longer appear. Timer code takes about 5%:
resets 1.5, committed timers on all replicas 1, the scan of event times 0.6, and ticks and expirations 0.8. The generated `equals` of a timer effect took 1.5% under C1
and the gate 0.6%, and the figures above include both fixes. Not measured: the extra heartbeats, the workers, and the commits of each tick, which every group of the mailbox makes.
A tick could wait for the rig's next message, which would run the timer without one.

## Remaining steps

First, bring back the clients that leave logical time, because the earlier mechanism cannot be deleted before. A channel that a call awaits needs a lag of its own:
subtract it from the channel's stamps and queried promises, list it in the batch, and make the channel an exception to pushed promises. A client that awaits
replies needs timers that count from the reply's delivery, or a mark.

1. **Staging, for several clients.** Keep a frontier per mailbox: the least promise of its inputs. A message beyond the frontier plus a tolerance W, the larger
   of 100 ms and a 20th of the shortest delay, is saved and acknowledged, but gets its offset only from a later `ReleaseMessages`, in the order of event times.
   - `inputOffsetMs` moves to the channel. Bind each as now, and its error is at most a batch's transit.
   - One mailbox clock cannot follow two clients that stop. When `ClientTime.lagMs` grows, raise that channel's offset by as much, postpone the timers
     whose sender mask has only this sender, and mark the shared ones `blockedClient`.
   - Several channels of one client need staging too, because runs are not ordered by stamps. A rig of the campaign gains such a channel when it changes its site,
     and then leaves logical time. That is 2.5% of the rigs per minute.
   - An idle input must be asked before each release. That is the flood to measure: 200,000 mailboxes with an idle second sender.
   - Attach, detach, replacement and waits must follow the staged messages, a handler's control effect must force their release, and the awaited input must pass a full backlog.
   - The simulator equates acceptance with an offset (`ShadowShard.recordEvents`).
2. **Relays.** Sends carry their event time, and an outbox promises no more than its clock and its pending events. No group may run more than W ahead of a sibling. Marks travel with the batches.
3. **HTTP and Python.** The gateway stamps on arrival, or from an optional field. This replaces their queries and silences.
4. **Delete** `SilenceGate`, the watermark and traversal classes, `TimerStarts`, `StallDetector`, `EndedSilence`, `TIMER_DUE`, and the wait of a move for a starved timer.
5. **Times from devices.** `sentAtMs` replaces the stamp, and the channel's promise is then its last time. It needs `maxLagMs` per group, which is a constant of 10 minutes now.

Smaller gaps:

- The constants of `ClientClock`, `ClientPromises` and `Expirations` are in no settings record, so the simulator does not vary them.
- `TimerChecker` does not check that every period of a repeating timer runs, and skips each client that has used `Scenario.waitUntilAnswered`.
- A timer that a lifecycle handler sets in an idle mailbox is late by its client's blocks since the last tick.
