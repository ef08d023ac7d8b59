# A kill could leave a file in shared memory

| | |
|---|---|
| Found by | An earlier check by a model |
| Symptom | Up to 16 MiB stayed in `/dev/shm` until a reboot. |
| Cause | Nobody deleted the file if node and worker died between its creation and its mapping. |
| Fix | Each start of a worker deletes such files that are over 10 minutes old. |
| Test | `ProcessPoolTest.workerStartDeletesOrphanedRequestMemory` |
| Cost | One directory listing per worker start |

`tail` also missed a new mailbox's messages until its next scan. It now starts at the oldest message that such a mailbox retains, and reports the offset if a group has already consumed some
(`MailboxCommandsTest.tailPrintsTheFirstMessageOfANewMailbox`, `tailReportsTheMessagesThatANewMailboxHasAlreadyHandled`). Printing those too needs the directory to know of every glob that is followed.

A transitive wait can still cover unrelated mailboxes after tombstones are merged: an exact answer needs all of them. Its test is expected to fail.
