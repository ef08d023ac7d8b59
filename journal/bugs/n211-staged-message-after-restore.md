# After a restore, a reader skipped a staged message (N211)

**Found by.** A tester (a model), on real processes.

**Symptom.** A message was staged at the backup. Afterwards a reader passed its future offset with older readings of a buffered device. After the restore the message had offset 1, the reader was at 65457602153475, and it never got the message.

**Cause.** `RecoveryApplier` released the stage first and skipped the lost offsets afterwards. A staged message has no offset, so the lost history may have given "its" offset to another message. A forced recovery had the same order.

**Fix.** From format 5 both skip first. The released messages are still in doubt for a forced recovery, because the outbox records that after both steps.

**Cost.** If the lost history had released the message, a reader gets it again under a new offset. The restored cluster cannot know which happened, and a repeat is the safe side.

**Test.** `BackupRestoreTest.readerGetsAMessageThatWasStagedAtTheBackup`, which failed without the fix.
