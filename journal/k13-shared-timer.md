# A dead client hid the silence of senders that share a timer

- **Found by:** the developers (models), who had documented it as an exception.
- **How it showed:** While timers waited for a killed client, one sender reset an overdue timer that another had set.
- **Cause:** A message waited only for the timers of its own sender.
- **Attempt, undone:** A message waited for every timer that a message had set (583648ae). That gave the right verdict, but a dead client then blocked
  the senders with pauses for up to 6 s, which `deadClientDoesNotStopSendersThatShareATimer` forbids. The order of the message and the expiration
  depends on what the unreachable client has sent, so one cannot have both without a second queue.
- **Tests:** `SilenceGateTest.deadClientDoesNotHideTheSilenceOfSendersThatShareATimer` and `firstResetDoesNotHideASilence` are expected to fail.
