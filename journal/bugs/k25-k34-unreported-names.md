# Names without mailboxes, and mailboxes without names

**Found by.** Known from earlier work.

**Symptom.** After a forced recovery, calls to a lost mailbox timed out, a mailbox could run without a name, and `status` was
healthy.

**Cause.** The reconciliation recorded neither, and made one pass that missed mailboxes between two shards.

**Fix.** A second pass follows the arrivals. Data shards then record their unnamed mailboxes, and the directory asks for the
mailbox of each name. `status` reports both, and calls to a lost mailbox fail at once.

**Failed attempt.** With `MAILBOX_NOT_FOUND`, a creation reported that the mailbox was being deleted. The code is `UNAVAILABLE`.

**Second fix.** Once a directory shard had been recovered, every deletion that a data shard lost later was undone, although the directory had applied it. Each directory shard now keeps the last locations of its 4,096 latest
deleted mailboxes (`RecentDeletions`), and a copy at such a location is discarded (`LostHistoryTest.deletionThatOnlyTheShardLostStaysInEffectAfterARecoveryOfTheDirectory`). Matching by id was rejected, because a copy at another location
may have messages that the deleted one lacked. So was a range of lost ids, which depends on the clocks. The list takes up to about 400 KB for each directory replica.

**Limits.** A deletion that a recovered directory does not remember leaves the same state as a lost
creation. The mailbox is kept. No fix exists: if both have lost the deletion, the surviving disks equal those of a run without it, in which discarding the
mailbox would lose data. `LostHistoryTest.deletionThatTheShardAndTheDirectoryLostStaysInEffect` is an expected failure, and no document promises what it asserts.

**On real processes.** Five nodes lost a deletion, two creations and two moves with the central site. The mailboxes on the other site kept their names and messages, the deletion stayed in effect, and `status` named the two lost mailboxes.

**Test.** `LostHistoryTest`: `nameOfALostMailboxIsReportedAndItsCallsFail` and `mailboxWithoutANameIsReported`.

**Cost.** `recover --accept-data-loss` makes one query for each name.
