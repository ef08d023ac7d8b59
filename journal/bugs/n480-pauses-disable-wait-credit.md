# After two pauses of a device, its PUBACK timeouts raised false alarms again

- **Found by:** a tester (a model), on real processes, in the first version of [the agent's blocked time](../design/agent-time.md).
- **How it showed:** Three unmarked alarms in an outage, for a device with a timeout of 4 s that had paused twice for 8 s.
- **Cause:** The test for a device that does not await its replies used the period, which leans to long gaps. A timeout looked like one period.
- **Fix:** It uses the third longest of the last eight gaps. The rest of a burst after a timeout no longer counts as evidence either.
- **Test:** `BlockTrackerTest.timeoutsCountAfterPausesAndBetweenBursts`.
- **Cost:** None measured.
