# Random seeds stalled relays and missed alarms

- **Found by:** the simulator's random workload, before [logical time](../design/logical-time.md) was released. A tester (a model) traced the seeds.
- **Sample:** On dbb8f8bf, 4 of the 6,000 seeds from 12200000 failed, and 1 of the 6,000 from 12210000. Replay a seed on its commit with `bin/simulate --seed SEED --trace`.
- **No message was lost.** The checker waits for 300 s. With `SimulatedCluster.DEFAULT_TIMEOUT_MS` at 1,500 s, the three seeds with "is not delivered" pass: `maxLagMs` releases them after 600 s.

| Id | Seeds | Cause, as far as traced |
|---|---|---|
| N164: a cycle stalls near time 0 | 12200734 | A run in a mailbox that had no event time yet sent to itself with the stamp 1 (`MIN_TIME_MS`). That message was staged at 21, which bounds the mailbox's tentative times. Another relay of the cycle then promised -20, which `LinkPromises.findTimeMs` counts as 0. So the frontier stayed at 0, and the limit at 20. |
| N165: a full stage and a control effect deadlock | 12204720, 12205906 | A relay's send is refused with `BACKLOG_FULL` (`maxBacklogBytes` of 1,080 and 889). A control effect waits for it, and the sends to other mailboxes wait for that effect. Their stamps bound the relay's promises to those mailboxes, which the full one awaits in turn. `OutboxPromises` releases only the refused route after `stallTimeoutMs`. The dependencies in the outbox were inferred from the order in which it drained. |
| N163: missed alarm after a full outage | 77150782 on e6c1d727, 12204285 | A new channel gets its offset from a mailbox clock that is behind by the outage, so its messages from that outage get early times (12204285). Its first exact reading then moves `wallOffsetMs`, so `ClockAligner.stepClock` confirms no step. The offsets of the older channels fall by the outage instead, and their delayed messages overtake timers (77150782). |
| N166: false alarm among retained messages | 12212728 | A mailbox with `retention` and no group stamps its messages, but does not sort them. Its first group then runs them in the order of arrival, with their send times. One that a relay had delayed by 790 ms followed a timer that was due 650 ms after its stamp. The manual promises sorting only with an `onTimer` handler, so either the checker or the product may have to change. |

N163 to N165 are faults of the product. N163 has the same origin as N162, a clock that is behind at the start of a term, and the opposite effect.
`OutageClockTest` reproduces both with 24 of 24 values of `seedOffset`. Without the new sender, the case of N163 passes with all 24.

## Fixes

| Id | Rule | Test | Rejected |
|---|---|---|---|
| N164 | A relay promises at least `MIN_TIME_MS`, which no stamp is below. | `RelayStallTest` | A first event time near the present would stage that message, and misplace a buffered upload. |
| N165 | If any route has been refused for `stallTimeoutMs`, the sends behind a control effect and the groups with a full outbox no longer bound a promise, which is then marked. | `RelayStallTest` | Releasing every send that has waited that long would turn a partition into marked alarms after 30 s. |
| N166 | Retention counts as a timer, so the mailbox and its relays sort. | `StagedMessageTest` | Without send times, a later group or a replay would miss alarms. |

The three stalled seeds pass with the first two rules together, after 10 to 18 simulated seconds. Each test fails without its rule.

**A bulk delete never ended** if a paused timer bounded its mailbox's promise, and a mailbox of that deletion had staged a later message. A tester (a model) found it by changing how often limits are raised.
A paused mailbox now releases its stage at once, with `outage` (`StagedDeletionTest`).

## A clock that is behind

| Case | Rule |
|---|---|
| A stale batch follows the timer of a later run (N162) | If the wall clock leads by over 250 ms, a batch that was created for an earlier leader is refused once. Its repetition has an exact reading. |
| A new channel hides the step, or overtakes timers (N163) | It is provisional (`ProvisionalOffsets`): its messages are staged until the older channels have promised, and its offset, timers and staged messages follow their step. |
| A tick at an old frontier hides the step | Only a recent tick corrected the wall offset, until [N171](#a-tick-still-hides-the-step-n171). `BufferedDeviceTest` found this one. |

Stepping by the wall clock's lead at the start of a term was not built. It is simpler and covers every sender, but a new leader whose wall clock is ahead would expire the timers of closed channels
early by that error, and nothing could take the step back. Here a wrong wall clock costs one round trip.

**N162 remains** for a relay's batch, whose reading is as old as its message, and for Python, whose batches never have an exact reading.
It also remains if the wall clock is set back around the outage. The step is then not confirmed, a merging mailbox lowers the offset instead, and delayed messages overtake timers (seed 33000948, one of 4,500).
Trusting any client's lead would let one device move the timers of all others.

The first version forced an alignment for every run of such a mailbox, and read a stamp at position -1 in a run without one. Replicas diverged in 12 of about 700 seeds.

Seeds 77140465 and 77140552 failed with "is not delivered" on an experimental build. They were not replayed, so they may have another cause.

## A provisional channel was never confirmed

Seed 9401004 on 723e1402 violated P5: a sender got `BACKLOG_FULL` for 300 s. A limit confirms provisional channels if it is a tolerance past `provisionalSinceMs`, here 1,624.

1. The leader raised the limit to 1,644, from a frontier of 1,608 and a tolerance of 36 ms. A released message then set a short timer, which reduced the tolerance to 20 ms.
2. The frontier reached 1,624. The confirming limit was 1,644 again, and `StageDriver` proposed only higher ones.
3. The stage was full (`maxBacklogBytes` of 991), so the sender's next message was refused, and its promise held the frontier.

The leader now proposes a confirming limit even if it is not higher. The seed passes with that change alone. `OutageClockTest` has the case, which fails without it.

## A tick still hides the step (N171)

Quick seed 97 failed once exclusive subscriptions shifted the seeds. Shard 12 is down from 4 to 34 s. Its next leader logs a tick at 4,161 ms, which is the time at which its clock had stopped.
A later exact reading of the client shows a lead of 29 s, but the mailbox does not step. It lowers the channel's offset, all delayed messages get nearly one time, and a silence of 2 s among them goes unreported.

The tick at 4,161 ms was harmless. The next one, at 5,177 ms, was within 250 ms of the stopped clock, so `ClockAligner.isRecent` took it as current, and the wall offset absorbed the outage.
Its frontier came from a stamp of before the outage. `stepClock` then found no wall error that confirmed the lead.

Three more events absorbed the lead without evidence: a reading of a relay whose clock had stood still too, a plain HTTP message, and a client's reading of any width. `OutageClockTest` has the tick and the relay, and both fail without the fix.

**Now a tick proves nothing.** While the wall clock leads, the leader asks each input for a reading, and logs `ConfirmClock` once all of them agree with the mailbox's clock. Only a client's exact reading, or an only input, confirms it alone.
A flag on the tick was the first idea, but would have left the other three. A reversible absorption needs a second replicated offset.

On 21522f9e, before this fix, all 2,500 fresh seeds from 38000000 passed (51,839 simulated seconds).

## After N171

| Seed | Wrong verdict | Cause | Fix |
|---|---|---|---|
| 54000017, once `TimerChecker` judged replayed groups | A new sender's silences in a full outage went unreported. | All its earlier messages waited at `provisionalSinceMs`, and kept that time. | They keep their send time beside it, which the confirmation restores (`OutageClockTest`). |
| 7710268 on 0f6f210a, found by a tester (a model) | A marked expiration was 0.5 s early. | The leader's wall clock had jumped, so a fresh first batch looked 2.6 s old. | A first batch that was created for an earlier leader and looks old is refused once, and an exact bound limits the age. Only that seed has shown it. |
| 7710362 on 0f6f210a | One period was 126 ms short. | A move had left the clock behind, a repeating timer began from a run, and a new relay stepped the clock periods later. | None. The step is at most 250 ms, because a larger lead is confirmed at the first tick. |
| 54000213 | A silence in an outage went unreported (part of N162). | The wall clock was set back, so it confirmed no step. | A client's lead is trusted while the wall clock is behind, and a merging mailbox keeps that error until its inputs have answered (`OutageClockTest`). A smaller change than the outage still shortens the step. |
| 54000780 | The same | All earlier senders were gone, so the outage counted as a jump of the wall clock. A new sender's messages from it then preceded an older timer. | None |
| 4500244, found by a tester (a model) | A marked expiration was 28 ms early. | Two outages and a relay; not traced | None |
| 8140096, with [two changes that were not kept](../measurements/shapes-under-logical-time.md) | None: `TimerChecker` reported a missed alarm in a shadow group. | A run set a timer and sent, so the timer rightly counted from the run. The checker did not see the send, which was only recorded. We first suspected the hand-over and the failover before it. | The checker counts the recorded sends of a live run (`ShadowDeadlineTest`). |

**A late group ran fewer periods**, against R1: any lateness of 250 ms stretched them to 100 ms. `TimerPace` now stretches them only after the lateness has grown over at least five successive tasks.
