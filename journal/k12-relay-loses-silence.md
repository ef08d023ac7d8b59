# A relay lost the end of a silence

- **Found by:** the developers (models), who had documented it as an exception.
- **How it showed:** On random paths, alarms were missed when a relay's leader changed while a watchdog deferred its send.
- **Cause:** Only the leader's memory held the silence, and only one for each relay.
- **Fix:** Partial. `RecordSilence` stores it with the route, and a relay tracks each message that ends one.
- **Test:** `WatchdogLimitsTest.relayKeepsASilenceThroughAMoveOrFailover`, `RandomTopologyTest`.
- **Still open:** Merged periods, plain HTTP, a move or failover before the relay has run the message, and waits of over 10 s (`longWaitForAnotherDeviceDoesNotHideASilence`).
