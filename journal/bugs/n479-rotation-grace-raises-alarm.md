# The wait for a renamed log's last line raised a false alarm

- **Found by:** a tester (a model), on real processes, in the first version of [the agent's blocked time](../design/agent-time.md).
- **How it showed:** A log that was renamed after an unterminated line got an unmarked alarm of a 2 s watchdog.
- **Cause:** The follower holds the new file for 3 s then, and the channel promised silence meanwhile.
- **Fix:** A poll that holds lines back is no read, so the wait of [N478](n478-slow-sync-silences-log.md) covers it.
- **Test:** `WatchdogTest.heldLinesOfALogAreNoSilence`, in both modes.
- **Cost:** None measured.
