# Blocked time and marks are intervals

## Problem

A mark belonged to one message or to a relay's latest answer, and blocked time was a number without a start. Both were right only for a mailbox that is current. One that lags, or a replay,
met them at another point of its own time, which gave unmarked false alarms, missed alarms and needless marks (N243, N246, N249, N267, K62).

## Rules

- **A block starts at its end minus its length.** The Java client reports the end. The postponement takes its place in the stage at the start, and a tick before it runs the timers that were due earlier.
- **When a mailbox's time passes an input's promise, it records the reason and the interval.** `pendingMarks` has the intervals that its events have yet to pass, and `passedMarks` those in which a relay's events had a mark.
  An answer carries both, and the asker logs them with its next `RaiseLimit` or `Tick`. A tick ends each interval, so that later timers have no mark.
- A marked message that is staged marks the time since its relay's previous one. A relay's first send on a route after an interval has its mark for one hop, because the destination may not have asked.

## Options and wrong guesses

| Option | Result |
|---|---|
| A postponement skips the timers that were due before its start | It is wrong for a repeating timer, whose later periods would run through the block. Hence the tick. |
| A tick before every postponement | In overload most runs follow a block, and each tick ends a task: `BlockedSenderTest` needed 10 batches instead of 3. The tick is omitted within the tolerance of the previous event, or 400 ms with one input. |
| Intervals replace `releaseMark` and `Channel.mark` | A dead client's interval has no end. Each extension would change the marks of predicted records, which replicas do not compare. So these two remain as the open intervals. |
| One list of intervals | Recording a passed one could join a pending one, and change a predicted record too. No event reads `passedMarks`. |
| The greater mark survives a join | It renews its hops with each pass around a cycle. The one that ends later survives. |
| A relay's lag marks from its link's last stamp | That stamp was already the one of the message that brought the lag, so the interval was empty. `VerdictTest` found the unmarked false alarm. |
| A route's mark travels all 31 hops | Each hop would move it to the time of that hop's next send, and mark true alarms long afterwards. |

## Cost and limits

A mailbox without marks reads one more field per message. A list has at most 8 intervals, and then joins the oldest of one reason.

- Python and relays report no end. With several inputs the time of the report stands for it, and the mark covers the whole gap. With one input the block starts at the last message, which can shift the time of a replayed alarm.
- Several blocks between two messages count as one that ends with the last.
- If two mailboxes in a row have not asked during an interval, the second gets no mark.
