# A client that was blocked for over 30 s got a false alarm

- **Found by:** the developers (models), who had documented it as an exception.
- **How it showed:** A full backlog blocked a sender's thread, and 30 s later the watchdog of its other mailbox expired.
- **Cause:** The Java and Python clients postponed an expiration by at most 30 s, also while the block lasted.
- **Fix:** The 30 s count from the end of a block of 10 s or more. The owner stops waiting after 10 minutes, as for any client that does not deliver, and then ignores it until its next message.
- **Test:** `WatchdogLimitsTest.clientThatIsBlockedForOver30SecondsRaisesNoAlarm`, `test_timers_wait_until_30_seconds_after_a_long_stall`.
  `WatchdogPathTest.deviceThatStaysBlockedRaisesAlarm` required the alarm after 30 s, and now requires it after 10 minutes and no earlier.
- **Cost:** A client with a channel that stays refused, and that sends nothing else, delays the timers of mailboxes that have no other sender by 10 minutes instead of 30 s.
- **Regression, fixed:** The first version waited in every mailbox. A tester (a model) showed that this lost the alarms of other devices for 10 minutes, because their messages
  [wait only 10 s](k12-relay-loses-silence.md). After 30 s the client now answers `BLOCKED`. A mailbox with another sender, or one downstream, then stops waiting,
  and marks its expirations (`UncertainExpirationTest.blockedClientDoesNotHideTheSilencesOfAnother`).
- **Incomplete at first:** Python measured a block within one call, so repeated calls with a timeout below 10 s still got the alarm. The same tester found that.
- **Rejected without a build:** No limit at all. Short stalls add up in an idle channel, and would postpone an unrelated timer by minutes.
- **Second fix:** A device with a period above 30 s got only 30 s after its block. Both clients now add the channel's last interval (`DelayedDeviceTest.blockedDeviceWithALongPeriodRaisesNoAlarm`,
  `test_timers_wait_for_the_send_interval_after_a_long_stall`). After a block of 10 s or more, an idle channel with long intervals can postpone a timer by the whole blocked time.
- **Third fix:** The alarm of a device whose interval grew after a block had no uncertainty. If a limit ends the wait, both clients now mark the expirations as `blockedClient` for the rest of the blocked time
  (`alarmOfABlockedDeviceWithALongerPeriodThanBeforeIsUncertain`, and the two Python tests above). If another timer of the mailbox has used up the wait, a later alarm is still unmarked.
  A mark until the channel's next message would cover that, but an idle channel would then mark all expirations of its mailbox for days after one failover.
- **Tests, expected to fail:** `blockedDeviceRaisesNoAlarmInASharedMailbox` (K62), `blockedDeviceWithALongerPeriodThanBeforeRaisesNoAlarm` (K10).
- **Still open:** In a shared mailbox or behind a relay, the false alarm still comes after 30 s, as `blockedClient`. After a block, timers wait only for the channel's last interval plus 30 s. Messages inside a plain HTTP device or behind a load balancer cannot be seen.

## Failed attempt: a shared mailbox waits until another sender's message does

Timers kept waiting for a blocked client unless a message was deferred. `blockedDeviceRaisesNoAlarmInASharedMailbox` passed. But a second device that stayed silent got its alarm after 601 s instead of 31 s,
and `blockedClientDoesNotHideTheSilencesOfAnother` failed. The attempt was undone.

No rule can serve both. Let the same timer be due in two histories, with one client blocked and the other silent. In the first, the blocked client's next message would reset it, so it must wait.
In the second, only the silent device's would, so it must expire within the promised 30 s. Only the run of a message that is not sent yet shows which history it is.
The sender that last set the timer is no evidence: senders can share a timer, and the runtime knows only the senders of a whole task.
