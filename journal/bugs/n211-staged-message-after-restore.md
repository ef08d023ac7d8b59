# A restore released the staged messages (N211, N403)

**Found by.** A tester (a model), on real processes.

**Symptom.** A message was staged at the backup. Afterwards a reader passed its future offset with older readings of a buffered device. After the restore the message had offset 1, the reader was at 65457602153475, and it never got the message.

**Cause.** `RecoveryApplier` released the stage first and skipped the lost offsets afterwards. A staged message has no offset, so the lost history may have given "its" offset to another message. A forced recovery had the same order.

**First fix.** Both skipped first, and then released. A second tester showed that the release itself is wrong after a restore (N403): a buffered device's remaining readings followed the live message, with a marked false alarm.

**Fix.** From format 5 a restore keeps the stage, because all shards return to one moment. A forced recovery skips first. Its released messages are still in doubt for a forced recovery, because the outbox records that after both steps.

**Cost.** If the lost history had released the message, a reader gets it again under a new offset. The restored cluster cannot know which happened, and a repeat is the safe side.

**Test.** `BackupRestoreTest.readerGetsAMessageThatWasStagedAtTheBackup`, which failed without the fix, and requires that the message still waits.
