# A kill could leave a file in shared memory

| | |
|---|---|
| Found by | An earlier check by a model |
| Symptom | Up to 16 MiB stayed in `/dev/shm` until a reboot. |
| Cause | Nobody deleted the file if node and worker died between its creation and its mapping. |
| Fix | Each start of a worker deletes such files that are over 10 minutes old. |
| Test | `ProcessPoolTest.workerStartDeletesOrphanedRequestMemory` |
| Cost | One directory listing per worker start |

Two other parts of this bug remain, each with a test that is expected to fail. `tail` misses a new mailbox's messages until its next scan: a fix needs
the directory to know of every glob that is followed. A transitive wait can cover unrelated mailboxes after tombstones are merged: an exact answer needs all of them.
