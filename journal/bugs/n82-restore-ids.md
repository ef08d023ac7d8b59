# Identifiers repeated after a restore

**Found by.** A tester (a model), on real processes.

**Symptom.** A client that outlived a restore wrote to other senders' channels and to other mailboxes, and its subscription
skipped new messages.

**Cause.** A restore looked like a power loss, so mailbox ids, channel ids and offsets were used again.

**Fix.** Mailbox ids have the floor of [n6](n6-repeated-identifiers.md). Each directory has a file with its own inode number and
creation time, by which a node notices that it is a copy. A leader whose log has no entry since then skips channel ids and offsets
before it serves.

**Incomplete first fix.** Offsets jumped by a fixed 10^12, so a second restore repeated those of the first. A second tester (a model)
showed that for two different backups. They now jump to a floor from the wall clock, and each mailbox stores its gaps. A clock that is
behind the offsets causes the fixed gap.

**Second fix.** A block-level snapshot keeps the inode, and a backup of 0.5.0 lacks the file. Each start now writes a random id to that file and beside the
watermark in `/dev/shm`. A directory with data whose id is missing or older has been restored.

A tester (a model) suspected restores in place. `rsync -a` would indeed have skipped the file, whose modification time never changed, and `cp -a` keeps the inode. The time now changes
at each start, and an inode that changed after the last write counts as a restore. A `chown` of the directory therefore makes offsets jump too.

**Rejected.** A watermark that does not match the log shows the same without a new file, but also follows a damaged tail.

**Third fix.** If the machines also reboot around a block-level restore, the disks are exactly those of a power loss. A backup of 0.5.0 on another path looks like an upgrade. No node can notice these, but a client's
offset is evidence. A leader whose shard has had no entry since its replica started now logs that (`RestartGuard`):

- Each subscription records the end of its mailbox. Until its reader has polled from there or earlier, or opened it again, a poll or an acknowledgement beyond that end is refused. After a real power loss no reader has such an offset.
- Channel ids jump, so an old sender gets `SENDER_EXPIRED`. The ids wrap at 2^30 and skip those in use. That also ends their exhaustion after about 350 restores, which a `chown` at each start could cause.

**Fourth fix.** A reader that opened its subscription again and discarded the offsets that it remembered still skipped messages. The disks equal those of a power loss, so offsets must either repeat after such a restore or jump after
every restart of a whole shard. They now jump, in each mailbox that has a subscription. Runs that the new leader has already started are repeated, because they have the old offsets. The refusal remains for a clock that was set back.
The first version used the floor of a restore. The restart after a backup then raised the lost offsets above those of a restore whose clock is behind, which
`readerSkipsNoMessageIfTheClocksAreBehindTheBackup` showed. A restart now jumps to an eighth of that floor, unless the mailbox has passed it.
On real processes, a backup of 0.5.0 that was restored twice gave offset 1 to two messages with 0.5.0, and increasing offsets with the fix.

**Faults of the fourth fix.** Two testers (models) found these on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a plain restart, `acknowledge(1000)` on the offsets 0 to 9 succeeded and discarded all unread messages. 0.5.0 refuses it. | An offset in a gap stands for all earlier events, as a reader needs after a recovery. | A mailbox counts the restarts since its last recovery or restore, and refuses the offsets in their gaps. | `offsetThatARestartHasSkippedCannotBeAcknowledged` |
| `UNREAD_MESSAGES` named an offset that no reader sees. | It was not converted. | It is. | The same |
| After a forced recovery and a restart, a timer's send arrived twice. | The last jump was taken for the end of the survivor's events. | The outbox stores that end. | `RecoveryApplierTest.restartDoesNotCountLaterMessagesAsThoseOfTheSurvivor` |
| A mailbox that was between two shards in the backup got no jump. | The leader captured it before `TakeOwnership` applied. | After a restart, its transfer waits for that entry. | `offsetsDoNotRepeatIfTheBackupHasTheMailboxBetweenTwoShards` |

`Reconciler.mayHaveServedAsStaleCopy` also takes the first jump for a recovery. That errs towards keeping a copy, and was left.

**Mailbox ids behind a clock that was ahead.** If the counter was ahead of the clock, each history added the same gap per term, so ids repeated after a restore. The simulator confirmed this lead.
A counter that is over a minute ahead now also skips a gap below 2^26 that depends on the time (`mailboxIdsDoNotRepeatIfTheClocksWereAheadAtTheBackup`). Two histories with 1,000 creations each in a directory shard
then overlap with a probability of about 1 in 30,000.

**Open: no subscription.** A mailbox without a subscription in the backup uses its offsets again, and the ids of its log lines and dead letters (`offsetsDoNotRepeatIfTheBackupHasNoSubscription`, an expected failure).
The disks equal those of a power loss, and a later subscription can read retained messages, so every mailbox would have to jump at every restart. We tried that, and the test passed. But with 100,000 idle mailboxes on three nodes,
one node's live heap grew from 86.8 MB to 93.3 MB after one restart, and to 109.2 MB after six. No admission check can refuse that growth, so restarts would eventually make a nearly full cluster unable to start. It was not kept.
Merging old gaps would bound it, but the comparison of copies after a forced recovery reads them.

**Open: two floors.** Offsets fall if an unnoticed restore follows a noticed one or a forced recovery, because a restart jumps to the lower floor (`offsetsIncreaseIfAnUnnoticedRestoreFollowsANoticedOne`, an expected failure).
A running reader is refused, but one that opens its subscription again and discards remembered offsets skips messages. Let R(t) be the offset after a restart at the time t, and N(t) that after a noticed restore of the same state.
This test needs R(t) > N(t - d) for every d > 0. A noticed restore whose clock is behind needs N(t - d) > R(t), which the manual promises. No floors from the clock satisfy both, so we kept the promised one.

Offsets can also repeat if the clocks were set back.

**Test.** `BackupRestoreTest`, and in `FileDiskTest` `noticesThatTheDirectoryIsACopy`, `noticesARestoreThatKeepsTheInode` and `tellsABackupOfAnEarlierReleaseFromAnEmptiedDirectory`.

**Cost.** Offsets can also jump when a single node starts on a copied directory. Each start has one more fsync per event loop. After an upgrade, a power loss or any other restart of a whole shard, a mailbox with a subscription has offsets of 14 or more digits
and one more gap for good. The first poll of a new message then waits for one commit. Earlier messages need none, so a full disk can be read (`FullDiskRestartTest`).
