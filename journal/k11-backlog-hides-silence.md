# A backlog hid a silence

- **Found by:** the developers (models), who had documented it as an exception.
- **How it showed:** A silence of 4 s began behind 5 s of handler backlog, and a watchdog of 1 s missed it.
- **Cause:** The timer counted from the late run, when the next message was already in the inbox.
- **Failed attempt, undone:** In a mailbox without sends, the timers of the message before a silence counted from its acceptance. That reported the silence,
  but such a timer could expire sooner than `delayMs` after its run, which 0.5.0 did not allow. `TimerChecker` rejects that start again.
- **Wrong guess:** A mailbox without routes seemed to have no sends, but a tester (a model) put its first request into the backlog, and its deadline expired at once.
  A second check at the run did not cover a first send that follows it: `WatchdogLimitsTest.timerBeforeTheFirstSendOfABacklogCountsFromItsRun`
  failed with the attempt, and passes without it and on 0.5.0.
- **Tests, expected to fail:** `backlogDoesNotHideASilence`, `laterMessagesInABacklogDoNotHideASilence`.
- **Still open:** A backlog at the watchdog or at a relay, and a silence inside an outage. A device that awaits a reply or an acknowledgement
  [produces the same messages](timers.md#why-a-silence-inside-an-outage-is-undecidable) (`backlogOfARelayDoesNotHideASilence`).

## Why no fix keeps the promises

In the tests, the last message before the silence runs at 5.3 s and sets a timer of 1 s. The next one is sent at 4.2 s, and resets it. Two promises then decide the verdict:

1. A timer is due `delayMs` after its run, so at 6.3 s.
2. An expiration follows every message that was sent 100 ms before it was due, so it follows the reset, which supersedes it.

An alarm needs an earlier due time, as in the failed attempt, or an expiration ahead of a message that was sent 2 s before it was due. Both fail a program with the same history:
its first message records a job and sets a deadline, a worker that polls the briefcase answers at once, and the same sender sets the next deadline 4 s later.
Without the backlog that deadline never expires. With it, the worker had no time to answer. The three tests therefore assert what the guarantees exclude.
A handler can detect such a gap from `acceptedAtMs`.

## A slow run later in the same batch

`RandomTopologyTest` missed a silence of 1.4 s whose last heartbeat had run in a batch of 1 s. Workers report no time for each run, so a timer counts from the end of its batch.
The oracle counted from the start of the batch, which the simulator gives to all its runs, although no reply can leave before the end. It now counts from the end.
That a later, slow run postpones the timer remains open (`slowRunLaterInItsTaskDoesNotPostponeATimer`, expected to fail). A fix needs run times from both kinds of worker, and was not attempted.
