# Surplus connections stopped the spool

- **Found by:** a tester (a model), on real processes.
- **How it showed:** With 1,100 connections and a limit of 1,024 files, all devices were refused with a false `DISK_FULL`.
- **Cause:** The listener had no limit, and every write error counted as a full disk.
- **Fix:** `ConnectionLimiter` closes the connections above what the descriptors and the heap allow. Full segments no longer stay open, and a refusal names the real error.
- **Test:** `RecoveryTest.surplusConnectionsLeaveDescriptorsForTheSpool`.
- **Cost:** About an eighth of the descriptors, and at least 128, are not available to devices.
