# A slow sync of the spool was the silence of the devices that waited for it

- **Found by:** a tester (a model), on real processes.
- **How it showed:** Each sync of 5 s raised an unmarked alarm of a 3 s watchdog.
- **Cause:** Only a stalled loop counted as blocked time, and the loop does not wait for a sync.
- **Fix:** Each owed reply is a wait of its device, and promises stop at its start. Without a spool, where a message gets its time only after the sync, its time in the queue counts too. See [the agent's time](../design/agent-time.md).
- **Test:** `WatchdogTest.slowSyncIsNoSilence`, in both modes, and `BlockTrackerTest`.
- **Cost:** Up to three more readings of the monotonic clock for each publication.
