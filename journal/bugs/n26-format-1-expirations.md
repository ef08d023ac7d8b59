# The upgrade dropped queued expirations

- **Found by:** a tester (a model).
- **How it showed:** An expiration in a backlog of 0.4.0 never ran after the upgrade.
- **Cause:** The planner read the generation in an event of format 1 as the time of a tick.
- **Fix:** Such an event expires its named timer, unless a run has changed that timer since.
- **Test:** `TimerApplierTest.queuedExpirationOfFormat1RunsUnlessItIsSuperseded`.
