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

**Rejected.** Offsets could jump after every restart of a whole shard. That would also protect the readers below, but every upgrade and power loss would show offsets of 15 digits, and add a gap to each mailbox for good.

**What remains.** After such a restore, offsets and the ids of log lines and dead letters are used again. A reader that opens its subscription again and discards offsets that it remembers skips messages. So does an old reader
whose first call follows that of a new reader of the same subscription.

**Test.** `BackupRestoreTest`, and in `FileDiskTest` `noticesThatTheDirectoryIsACopy`, `noticesARestoreThatKeepsTheInode` and `tellsABackupOfAnEarlierReleaseFromAnEmptiedDirectory`.

**Cost.** Offsets can also jump when a single node starts on a copied directory. Each start has one more fsync per event loop. After a restart of a whole shard, each subscription's first poll waits for one commit.
The test that expected an old reader to continue after a block-level restore now expects the refusal, and all messages after a new open.
