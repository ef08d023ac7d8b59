# A damaged reading in the spool was a silence of its device

- **Found by:** a developer (a model), while fixing N236.
- **How it showed:** After damage to the records of 4.5 s of readings, a watchdog of 3 s raised an unmarked alarm.
- **Cause:** The delivery skipped the items, whose times are unknown.
- **Fix:** The time from the last sent item to the next readable one is promised as blocked.
- **Test:** The agent's `WatchdogTest.damagedReadingsAreNoSilence`.
- **Cost:** A true silence beside a damaged item goes unreported.
