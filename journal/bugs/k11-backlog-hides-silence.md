# A backlog hid a silence

- **Found by:** the developers (models), who had documented it as an exception.
- **How it showed:** A silence of 4 s began behind 5 s of handler backlog, and a watchdog of 1 s missed it.
- **Cause:** The timer counted from the late run, when the next message was already in the inbox.

## The promises conflict

The last message before the silence runs at 5.3 s and sets a timer of 1 s. The next one is sent at 4.2 s, and resets it. Release 0.5.0 promised:

1. A timer is due `delayMs` after its run, so at 6.3 s.
2. An expiration follows every message that was sent 100 ms before it was due, so it follows the reset.
3. A reset supersedes the expiration.

Any alarm in this history breaks one of them, so no fix keeps the promises.

## Failed attempt, undone: the end of the silence waits for the late timer

Commits 48eced88 and 332c3083 kept 1 and 3, and made an exception to 2. `BacklogGate` refused the message until the groups had run the messages before its silence, and the timers that those set had expired.
It applied only if the client had measured a pause longer than the timer, the mailbox had no output and no read in that time, and no other timer was due first.
The original script and two expected failures passed. Within 30 minutes, a tester (a model) found four regressions against 0.5.0:

| Regression | Cause |
|---|---|
| A deadline overtook an immediate reply. | The device's pause was a wait for an output of `onTimer`, for `describeMailbox` or for a detach. The ways to observe a handler cannot all be listed. |
| A lagging group delayed a healthy group's messages by 9 s. | Only the run shows whether the sender's previous message sets a timer, so every sender with pauses waited. |
| A flush took 10 s, and the alarm was still missed. | The client's idle channels hold the timers that are due after a deferred message was sent. That is free of cycles only while messages wait for earlier timers. |
| A gateway got a false alarm in another mailbox. | The waits blocked its thread, and a client reports only its latest wait for a deferred message. |

Those were worse than the bug, so the attempt was undone. `LateRunTest` keeps the cases that must raise no alarm.
The last row also showed with [two consecutive waits for overdue timers](consecutive-deferrals.md).

## Failed attempt, undone: a slow run has a batch of its own

Timers start at the end of their batch, so a later slow run in it postpones them. `RandomTopologyTest` missed a silence of 1.4 s whose last heartbeat had run in a batch of 1 s,
and its oracle was then loosened to count from the end of the batch.

In commit 48eced88, a task of a mailbox with a timeout had one run in the long-run lanes, and ended its batch. The strict oracle then passed 200 seeds of `SLOW_HANDLER`, and had failed 2 of 100 without that change.
But a tester (a model) sent 3,000 messages a second, of which five took 60 ms. After 25 s the group was 21 to 28 s behind, against 1.2 s on 0.5.0, so the change was undone.

- **The oracle now:** It is strict again, except for `SLOW_HANDLER`, in which few seeds fail, and which ones changes with the code.
  `LateRunTest.slowRunWithAnOutputDoesNotPostponeAnEarlierTimer` applies the strict check to a slow run, and is expected to fail.
- **Not built:** Run times from the workers. They would fix tasks without outputs. A reply leaves only at the end of its batch, so elsewhere a deadline could expire before its request had left.

## Failed attempt, undone: an earlier due time

In a mailbox without sends, the timers of the message before a silence counted from its acceptance. Such a timer could expire sooner than `delayMs` after its run.
A mailbox without routes seemed to have no sends, but a tester (a model) put its first request into the backlog, and its deadline expired at once
(`timerBeforeTheFirstSendOfABacklogCountsFromItsRun`).

## Failed attempt: timers count from the start of their batch

That needs no run times from the workers. `slowRunWithAnOutputDoesNotPostponeAnEarlierTimer`, `silenceThatOutlastsTheBacklogRaisesItsAlarm` and `RandomTopologyTest` passed.
But a timer could be due sooner than `delayMs` after its run: `deadlineOfARequestThatATimerSendsFollowsTheReply` and `deviceThatDescribesTheMailboxRaisesNoAlarm` got false alarms. It was not committed.

`ctx.uncertainty` cannot help. A missed alarm has no expiration to mark, and an added one is a false alarm in each handler that does not read the mark.

## Considered: a report to the operator

The owner knows when it accepts the end of a silence, but not whether the handler would have raised an alarm: only the run shows which timers the earlier message sets.
A list of all pauses that reach the shortest timeout would be complete, but ordinary pauses would fill it, and like `uncertainExpirations` it would be lost at each move.
A handler that compares `acceptedAtMs` has the same information, durably and for each device, so the guarantees recommend that. The dashboard lists the mailboxes that lag most, from 1 s on.
No third mechanism was built. For a backlog it must break one of the three promises above, and for a slow run it needs the run times from both kinds of worker.

## Still open

A slow run, a backlog at the watchdog or at a relay, and a silence inside an outage. A device that awaits a reply or an acknowledgement
[produces the same messages](../design/timers.md#why-a-silence-inside-an-outage-is-undecidable). A handler can detect such a gap from `acceptedAtMs`.
`WatchdogLimitsTest` has four expected failures, and `LateRunTest` three.
