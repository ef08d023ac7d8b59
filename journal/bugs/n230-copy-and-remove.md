# A rotation that copied and removed the log sent it twice

- **Found by:** a tester (a model), on real processes.
- **How it showed:** logrotate's `renamecopy` repeated all lines.
- **Cause:** The copy had a new inode and a later time.
- **Fix:** A new file that repeats the start of an open one is recorded as its copy, and takes over its position if the original is gone. A longer replacement, as by `rsync`, does too (K101). See [the design](../design/followed-logs.md), which has the costs.
- **Test:** `RotationTest.copyOfARemovedFileIsNotSentAgain` and `RotationTest.replacementThatContinuesTheFileRepeatsNothing`.
