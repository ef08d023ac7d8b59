# Sender generations repeated after a forced recovery

**Found by.** A tester (a model), on real processes.

**Symptom.** Two instances of a named sender shared a channel, and confirmed messages were dropped.

**Cause.** Generations come from the counter of [n6](n6-repeated-identifiers.md).

**Fix.** The same floor.

**Test.** `BackupRestoreTest.mailboxIdsAndGenerationsDoNotRepeat`.
