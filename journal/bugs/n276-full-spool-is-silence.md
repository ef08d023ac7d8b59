# A full spool was a silence for devices with a period above 10 s

- **Found by:** a tester (a model), on real processes.
- **How it showed:** A device with a period of 12 s and a watchdog of 20 s got an unmarked alarm after two refusals.
- **Cause:** A block ended 10 s after the last refusal, although the spool was still full and the next reading was not due.
- **Fix:** The block lasts while the spool has no space for the refused message. The time for the device to return includes its period, which the spool stores. See [the agent's time](../design/agent-time.md).
- **Test:** `WatchdogTest.fullSpoolIsNoSilenceOfADeviceThatBacksOff` and `BlockTrackerTest`.
- **Cost:** After an interruption, the alarm of a dead device can come one period later than before.
