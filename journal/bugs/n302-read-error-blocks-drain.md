# An unreadable history file was not repaired, and blocked a drain

**Found by** a tester, which was a model. The reads of one file failed with `EIO`. A new replica asked the same peer for it in every round, so the drain of that machine never ended.

**Cause.** A failed download ends the round, and the next one chose its peer by the same rule. The scrubber only logged errors other than a wrong checksum.

**Fix.** After three failed downloads from a peer, the others come first. Ranking single files last was tried before; with many unreadable files the drain still timed out.
The scrubber treats a file that fails in two passes as damaged, so it is copied again. It is kept until that copy exists, because the error may pass.

**Test.** `RetentionTest.unreadableFilesAreCopiedFromAnotherPeer` and `followerRepairsUnreadableFiles`.

**Cost.** None without errors.
