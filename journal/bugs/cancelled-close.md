# A cancelled `close` discarded messages without a report

- **Found by:** a tester (a model).
- **Symptom:** After Ctrl-C in the console's `sender.close()`, 983 of 2,000 messages were gone, and the exit status was 0.
- **Cause:** The cancellation discarded the buffer, and counted as a success for `PostriderClient.close`. That also trusted the future of a `close` that the
  application had completed, if the call had not started yet. An existing test failed once for that reason.
- **Fix:** The client's `close` reads the outcome of each sender, which now fails if a cancellation has discarded messages. In a script or the console, an interrupt
  ends only the wait, so the exit saves the rest.
- **Tests:** `SenderTest.clientReportsTheMessagesThatACancelledCloseDiscarded` and `InterruptedPollTest.interruptedCloseOfASenderContinuesUntilTheExit`.
- **Cost:** A program that cancels a `close` with unsaved messages gets `CANCELLED` from the client's `close`. `abort` does not throw.
