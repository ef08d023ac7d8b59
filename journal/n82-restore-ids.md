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

**What remains.** If the machines also reboot around a block-level restore or that of a backup of 0.5.0, the disks are exactly those of a power loss, so no node can notice the restore
(`BackupRestoreTest.readerSkipsNoMessageAfterABlockLevelRestore`, an expected failure). A fix exists: skip identifiers after every power loss of a whole shard. It was not
built. Each skip uses about 6 million of a mailbox's 2^31 channel ids and adds a gap that every offset conversion visits, so a cluster that is
switched off daily would exhaust its ids within a year. It needs wider channel ids first.

A tester (a model) also showed that a backup of 0.5.0 which is restored to another path goes unnoticed. It looks exactly like an upgrade.

**Test.** `BackupRestoreTest`, and in `FileDiskTest` `noticesThatTheDirectoryIsACopy`, `noticesARestoreThatKeepsTheInode` and `tellsABackupOfAnEarlierReleaseFromAnEmptiedDirectory`.

**Cost.** Offsets can also jump when a single node starts on a copied directory. Each start has one more fsync per event loop.
