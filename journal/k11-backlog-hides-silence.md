# A backlog hid a silence

- **Found by:** the developers (models), who had documented it as an exception.
- **How it showed:** A silence of 4 s began behind 5 s of handler backlog, and a watchdog of 1 s missed it.
- **Cause:** The timer counted from the late run, when the next message was already in the inbox.
- **Fix:** Partial. A sender that resumes before its last message has run, in a mailbox without sends, cannot have waited for that backlog.
  The leader then logs that message's acceptance as its run time, and a tick ahead of the new message. `TimerChecker` allows that start.
- **Test:** `WatchdogLimitsTest.backlogDoesNotHideASilence`.
- **Cost:** Such a timer expires sooner than `delayMs` after its run, though not after `ctx.nowMs`.
- **Wrong guess:** A mailbox without routes seemed to have no sends, but a tester (a model) put its first request into the backlog, and its deadline expired at once.
  The run now checks again (`timerAfterTheFirstSendOfABacklogCountsFromItsRun`). A first send that follows the timer's run is still not seen.
- **Still open:** A backlog at a relay, and a silence inside an outage. A device that awaits a reply or an acknowledgement
  [produces the same messages](timers.md#why-a-silence-inside-an-outage-is-undecidable) (`backlogOfARelayDoesNotHideASilence`).
