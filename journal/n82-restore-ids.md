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

**Limits.** A block-level snapshot keeps the inode, and a backup of 0.5.0 lacks the file. Their clients must be stopped before the
nodes start.

**Test.** `BackupRestoreTest` and `FileDiskTest.noticesThatTheDirectoryIsACopy`.

**Cost.** Offsets can also jump when a single node starts on a copied directory.
