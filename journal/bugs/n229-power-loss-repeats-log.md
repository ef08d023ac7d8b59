# After a power loss, the whole log was saved twice

- **Found by:** a tester (a model), on real processes.
- **How it showed:** The log had lost its last three lines, and 1,000 were repeated.
- **Cause:** The position was ahead of the file, and only the exact position had a fingerprint.
- **Fix:** The record also has fingerprints at the last 16 line ends, and at earlier ones in doubling distances. Syncing each log before its position was rejected: it would force the writes of every followed program to the disk 20 times a second. See [the design](../design/followed-logs.md), which has the costs.
- **Test:** `RotationTest.fileThatHasLostItsEndContinuesThere` and `RotationTest.newRunWithTheSameBannerIsSentWhole`.
