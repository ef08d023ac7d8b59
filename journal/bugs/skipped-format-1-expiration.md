# Skipping an expiration of 0.4.0 stopped a repeating timer

- **Found by:** a tester (a model).
- **How it showed:** After an upgrade with an outage of 43 s, `resumeGroup` with `skip` left a timer of 200 ms silent for 43 s.
- **Cause:** The next period of an expiration of format 1 was computed from the wall clock, but due times are on the mailbox's clock, which omits outages.
- **Fix:** Entries of format 3 compute it as for any other skipped expiration.
- **Test:** `TimerApplierTest.skippedExpirationOfFormat1StartsItsNextPeriodOnTheMailboxClock`.
