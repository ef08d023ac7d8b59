# A suspended relay raised a false alarm

- **Found by:** the developers (models), who had documented it as an exception.
- **How it showed:** One invalid message suspended a relay, and the watchdog behind it expired.
- **Cause:** A round did not wait for suspended groups.
- **Fix:** Partial. A watchdog waits up to 10 minutes if every path to it is suspended, because no message can then overtake its timers.
- **Test:** `WatchdogLimitsTest.suspendedRelayRaisesNoAlarm`.
- **Still open:** With another working source, the runtime cannot know which timers the stuck messages would reset. Waiting would hide that source's silences
  or stop its sends, so this was not built (`suspendedRelayBesideAnotherSourceRaisesNoAlarm`). Stuck relays and outages of 10 minutes are unchanged.
