# A dead client hid the silence of senders that share a timer

- **Found by:** the developers (models), who had documented it as an exception.
- **How it showed:** While timers waited for a killed client, one sender reset an overdue timer that another had set.
- **Cause:** A message waited only for the timers of its own sender.
- **Fix:** Partial. It waits for every timer that a message has set.
- **Test:** `SilenceGateTest.deadClientDoesNotHideTheSilenceOfSendersThatShareATimer`. It replaces a test that required the missed alarm.
- **Cost:** A dead client delays, by up to 6 s, the senders of its mailboxes whose pauses exceed the timeout.
- **Still open:** A mailbox in which no message has yet reset or cancelled a timer (`firstResetDoesNotHideASilence`).
