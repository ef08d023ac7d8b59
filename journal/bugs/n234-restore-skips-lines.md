# After a restore, the agent skipped log lines silently

- **Found by:** a tester (a model), on real processes.
- **How it showed:** A line that was sent between the backup and the restore was missing, without a log line.
- **Cause:** The agent adopted a mailbox's lower sequence silently. Without a spool it also forgot an idle channel's sequence.
- **Fix:** It logs the missing sequence numbers, and keeps the last sequence of each followed file for good. The lines are not sent again: the agent cannot tell a restore from a mailbox that was created again for the next campaign, which must not get the former one's lines.
- **Test:** `RecoveryTest.linesThatTheMailboxHasLostAreReported`.
- **Cost:** None measured.
