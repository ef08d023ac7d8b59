# Timers did not wait for an idle relay

- **Found by:** the developers (models), who had documented it as an exception.
- **How it showed:** In the simulator, a timer overtook the first message of a relay that had been idle for 13 minutes.
- **Cause:** Rounds skipped links that had been idle for 10 minutes, to save queries.
- **Fix:** Partial. Rounds ask every open link.
- **Test:** `WatchdogLimitsTest.relayThatWasIdleIsAwaited`.
- **Cost:** Idle links count towards the limits, and an unavailable idle source delays timers.
- **Still open:** The limits of 2,048 links and 4,000 queries a second.
