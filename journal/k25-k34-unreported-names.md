# Names without mailboxes, and mailboxes without names

**Found by.** Known from earlier work.

**Symptom.** After a forced recovery, calls to a lost mailbox timed out, a mailbox could run without a name, and `status` was
healthy.

**Cause.** The reconciliation recorded neither, and made one pass that missed mailboxes between two shards.

**Fix.** A second pass follows the arrivals. Data shards then record their unnamed mailboxes, and the directory asks for the
mailbox of each name. `status` reports both, and calls to a lost mailbox fail at once.

**Failed attempt.** With `MAILBOX_NOT_FOUND`, a creation reported that the mailbox was being deleted. The code is `UNAVAILABLE`.

**Limits.** If a data shard and the directory shard have both lost entries, a lost deletion leaves the same state as a lost
creation. The mailbox is kept. No fix exists: if both have lost the deletion, the surviving disks equal those of a run without it, in which discarding the
mailbox would lose data. `LostHistoryTest.deletionThatTheShardAndTheDirectoryLostStaysInEffect` is an expected failure, and no document promises what it asserts.

**Test.** `LostHistoryTest`: `nameOfALostMailboxIsReportedAndItsCallsFail` and `mailboxWithoutANameIsReported`.

**Cost.** `recover --accept-data-loss` makes one query for each name.
