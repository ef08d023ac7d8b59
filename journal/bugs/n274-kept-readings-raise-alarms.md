# Readings that the spool kept for a deleted mailbox raised alarms in its successor

- **Found by:** a tester (a model), on real processes.
- **How it showed:** Each rig of the second campaign had an unmarked alarm, dated before its creation.
- **Cause:** The kept readings took the new mailbox's time back, and only a lack of space recorded blocked time.
- **Fix:** A channel is interrupted for as long as its mailbox refuses it. See [the agent's time](../design/agent-time.md).
- **Test:** `WatchdogTest.missingMailboxIsNoSilence`.
- **Cost:** A silence while a mailbox refuses goes unreported.
