# Move effects and timers waited for each other

- **Found by:** a tester (a model).
- **How it showed:** After one delay of 12 s, a timer never expired again and each move took 15 s, while `status` was healthy.
- **Cause:** The move waited for the overdue timer, that timer for a relay's sends, and those for the relay's move effect.
- **Fix:** A move no longer waits for mailboxes upstream. The source shard finishes the round and sends its watermark after the mailbox.
  `status` reports a timer that is 15 s overdue.
- **Test:** `WatchdogTopologyTest.moveEffectsAndTimersCatchUpAfterADelay`, `WatchdogLimitsTest.statusReportsAnOverdueTimer`.
