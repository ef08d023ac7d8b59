# A rollback erased an expiration

- **Found by:** a tester (a model).
- **How it showed:** One slow or failing message, or a kill, reset the alarm counts of about half of 20 watchdogs.
- **Cause:** The run that set a timer and its expiration were both uncommitted. The repeated run started the timer anew, so it was not due at the logged tick.
- **Fix:** Each timer remembers the offsets and the time of the task that set it. A rollback keeps those, and `RecordRunTimes` logs them ahead of a tick or a move.
  Repeated tasks end at those offsets. Every expiration commits.
- **Test:** `RepeatedRunTest.rollbackKeepsAnAlarm`, `failoverKeepsAnExpirationThatIsStillRunning`, `repetitionDoesNotRestartASilence`.
  `TimerChecker` now counts a repeated run with only timer effects from its first such execution that did not throw; it had required the restart.
- **Cost:** A commit for each tick of a group, and a command before a tick for an uncommitted timer. Not measured.
- **Rejected without a build:** Committing only the expiration leaves the time between the tick and that commit. A commit before the tick needs the worker,
  so a paused worker would let messages overtake the timer.
