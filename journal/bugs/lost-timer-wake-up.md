# A timer stopped when another group replaced its round

- **Found by:** a tester (a model). Release 0.5.0 did not have the bug.
- **How it showed:** After a dead client and one pause of a device, a repeating timer of 5 s did not expire in 33 s.
- **Cause:** A group that awaits a round is in no queue, and relies on the round's listener. Another group's earlier timer replaced that round with one that ended at once, which called no listener.
- **Fix:** A round that replaces another always calls the listener. All four kinds of round share this code.
- **Test:** `WatchdogLimitsTest.roundOfOneGroupDoesNotStopTheTimerOfAnother`.
