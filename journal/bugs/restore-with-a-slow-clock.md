# A restore went unnoticed if the clock was behind the backup

- **Found by:** the developers (models), in the code. Only the simulator has shown it.
- **How it showed:** After a restore on machines whose clocks were behind the backup's last entry, a reader skipped 5 of 8 new messages, and a channel id was used again.
- **Cause:** The [protections of a restore](n82-restore-ids.md) applied only if the last entry was older than the start of the replica. Those times come from different machines, or from a clock that was set back.
- **Fix:** They also apply if the first entry after those that the replica had at its start is of its own term. That needs no clock.
- **Test:** `BackupRestoreTest.readerSkipsNoMessageIfTheClocksAreBehindTheBackup`, `channelIdsDoNotRepeatIfTheClocksAreBehindABlockLevelBackup`.
- **Still open:** The comparison of times remains for a first leader that fails between its election and its first command, or a node that restarts again before it leads.
  Such a fault together with a clock that is behind the backup still hides the restore. After a second start of all nodes, clients of the lost history are refused.
