# A slow sync of the spool was a silence of a followed log

- **Found by:** a tester (a model), on real processes, in the first version of [the agent's blocked time](../design/agent-time.md).
- **How it showed:** Syncs of 5 s raised an unmarked alarm of a 3 s watchdog, although the log kept growing.
- **Cause:** A line has the time of its reading, and the followers' thread waits for each sync. Only MQTT connections recorded waits.
- **Fix:** `FollowerWaits` makes the time since a file's last read a wait. It counts only if the next read finds a line. Counting it always would have hidden every silence of an agent whose round of polls is slow.
- **Test:** `WatchdogTest.heldLinesOfALogAreNoSilence` covers the wait, with the trigger of [N479](n479-rotation-grace-raises-alarm.md).
- **Cost:** One more periodic task for each followed file.
