# Timers did not wait for an idle relay

- **Found by:** the developers (models), who had documented it as an exception.
- **How it showed:** In the simulator, a timer overtook the first message of a relay that had been idle for 13 minutes.
- **Cause:** Rounds skipped links that had been idle for 10 minutes, to save queries.
- **Fix:** Partial. Rounds ask every open link.
- **Test:** `WatchdogLimitsTest.relayThatWasIdleIsAwaited`.
- **Cost:** Idle links count towards the limits, and an unavailable idle source delays timers.
- **Second fix:** A relay with over 2,048 sources is always a hub, and awaits all of them itself (`delayBeyond2048LinksRaisesNoAlarm`).
  Rounds in one cycle [share their queries](n28-timers-in-a-ring.md).
- **Its cost:** Such a relay asks 4,000 sources a second, so with 200,000 the timers downstream can be 50 s late. That is computed, not measured.
- **Still open:** Over 2,048 links that are spread over several relays (`delayBeyond2048LinksOfTwoRelaysRaisesNoAlarm`), and the limit of 4,000 queries a second.
  Those expirations are [marked](uncertain-expirations.md). 
- **Failed attempt:** Every relay with over 16 sources became a hub, however many a round asked. That passed the test with two relays. But each mailbox of a mesh then starts its own round:
  one timer in a full mesh of 60 needed 196,488 queries instead of 4,216, and still expired with `queryLimit`. A round cannot tell a tree from a mesh before it has asked.
