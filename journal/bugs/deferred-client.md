# A dead client caused false alarms for the clients that waited for it

- **Found by:** a tester (a model), after the fixes of N22 and K13.
- **How it showed:** A device's report to a shared mailbox waited 4 s for a killed client, and the device's own watchdog expired.
- **Cause:** The wait for a deferred message did not count as blocked time, because two such clients would wait for each other. Those fixes made the wait common.
- **Fix:** The client answers with the age of that wait. Only timers that are due after its start wait for it, so waits are ordered by time and form no cycle.
- **Test:** `WatchdogLimitsTest.clientWhoseMessageWaitsForADeadClientRaisesNoAlarm`.
- **Limit:** After the acknowledgement, timers wait only for the channel's last send interval. With the whole blocked time, clients could keep blocking each other.
  [Consecutive waits](consecutive-deferrals.md) needed a second fix.
