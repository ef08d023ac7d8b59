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
