# A backlog hid a silence

- **Found by:** the developers (models), who had documented it as an exception.
- **How it showed:** A silence of 4 s began behind 5 s of handler backlog, and a watchdog of 1 s missed it.
- **Cause:** The timer counted from the late run, when the next message was already in the inbox.

## The promises conflict

The last message before the silence runs at 5.3 s and sets a timer of 1 s. The next one is sent at 4.2 s, and resets it. Release 0.5.0 promised:

1. A timer is due `delayMs` after its run, so at 6.3 s.
2. An expiration follows every message that was sent 100 ms before it was due, so it follows the reset.
3. A reset supersedes the expiration.

Any alarm in this history breaks one of them. The fix keeps 1 and 3, and makes one exception to 2, in which the alarm is true.
Release 0.5.0 gave the same alarm if a failover repeated the run.

## Fix: the end of the silence waits for the late timer

`BacklogGate` refuses the message until the groups have run the messages before its silence, and the timers that those set have expired. A timer may precede the message only if:

| Condition | Reason |
|---|---|
| The client measured a pause of at least its delay plus 100 ms, and it would have been overdue without the backlog. | The alarm is true. |
| For that long, no run had an effect other than a timer or a log line, and no operation showed the progress of a group. | A device may have waited for a reply, and the deadline of a request must follow every message. |
| No other timer is due first. | A tick covers all earlier timers. |
| The mailbox is no relay of another watchdog, and has not moved since. | Its other senders are ordered by send time, and a move loses the time of the last output. |

The timer still has its whole delay, in which other senders can cancel it. The expiration has the uncertainty `backlog`.

- **Tests:** `LateRunTest`, and in `WatchdogLimitsTest` `backlogDoesNotHideASilence`, `laterMessagesInABacklogDoNotHideASilence` and `slowRunLaterInItsTaskDoesNotPostponeATimer`.
- **Cost:** While a group with timers lags by more than the mailbox's shortest timeout, a sender with such pauses waits for that lag and the timer, up to 10 s. So do the mailbox's other timers.
  Each task that sets a timer reads one more message header. Neither was measured.
- **Regression, fixed:** The first version counted only the outputs of messages, `getBriefcase` and `waitUntilHandled`. A tester (a model) let `onTimer` send a request, whose deadline then overtook
  the reply (`deadlineOfARequestThatATimerSendsFollowsTheReply`), and waited with `describeMailbox` and `detachGroup`. A device that waits on `status` or the metrics is still not seen.

## Fix: a slow run no longer shares its batch with an earlier timer

`RandomTopologyTest` missed a silence of 1.4 s whose last heartbeat had run in a batch of 1 s. Its oracle was then changed to count from the end of the batch, which hid the bug.
It counts from the start again.

- **Cause:** Timers start at the end of their batch. Only the long-run lanes have long batches.
- **Fix:** There, a task of a mailbox with a timeout has one run and ends its batch. The runs before a preempted one are known to be short, and form one task.
- **Test:** `LateRunTest.slowRunWithAnOutputDoesNotPostponeAnEarlierTimer`, `RandomTopologyTest`. With `BacklogGate` alone, 2 of 100 seeds of `SLOW_HANDLER` failed; with both fixes, none of 200.
- **Cost:** One commit for each run in those lanes. A group leaves them 100 ms after its last long run, so its next long run is preempted again.
- **Rejected without a build:** Run times from the workers. A reply leaves only at the end of its batch, so a timer that counted from its own run could expire before its request had left.

## Failed attempt, undone

In a mailbox without sends, the timers of the message before a silence counted from its acceptance. Such a timer could expire sooner than `delayMs` after its run.
A mailbox without routes seemed to have no sends, but a tester (a model) put its first request into the backlog, and its deadline expired at once
(`timerBeforeTheFirstSendOfABacklogCountsFromItsRun`).

## Still open

- A backlog at a relay, in a mailbox with outputs or reads, and a silence inside an outage. A device that awaits a reply or an acknowledgement
  [produces the same messages](timers.md#why-a-silence-inside-an-outage-is-undecidable) (`backlogOfARelayDoesNotHideASilence`, expected to fail).
- A timer that is due over 10 s after the end of the silence, and a move or failover during the wait.
- If the silence outlasts the backlog, the late run may have shared its task with much later messages of other senders. Its lateness is then unknown.
