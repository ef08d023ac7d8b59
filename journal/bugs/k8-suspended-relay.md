# A suspended relay raised a false alarm

- **Found by:** the developers (models), who had documented it as an exception.
- **How it showed:** One invalid message suspended a relay, and the watchdog behind it expired.
- **Cause:** A round did not wait for suspended groups.
- **Failed attempt:** A watchdog waited for up to 10 minutes if every path to it was suspended (583648ae). A tester (a model) then showed that this stopped
  periodic timers, the watchdog of a closed sender, and the deadline of a request to the suspended mailbox. That is worse, so it was undone.
- **Why it stays open:** A deadline for a suspended service and a watchdog behind a suspended relay can have the same messages and effects, but opposite verdicts.
- **Tests:** `WatchdogLimitsTest.suspendedRelayRaisesNoAlarm` is expected to fail; `deadlineOfARequestToASuspendedMailboxExpires` failed with the attempt.
