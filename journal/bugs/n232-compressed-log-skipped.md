# A log that was compressed while the spool was full was skipped silently

- **Found by:** a tester (a model), on real processes.
- **How it showed:** The second of three rotated files was missing.
- **Cause:** The agent looked for later files only after it had finished the current one.
- **Fix:** It keeps scanning while the spool is full, and holds up to 16 generations open. A new compressed file that no known generation explains is logged. See [the design](../design/followed-logs.md), which has the costs.
- **Test:** `RotationTest.filesThatAreCompressedWhileTheSpoolIsFullArrive` and `RotationTest.fileThatIsCompressedUnseenIsReported`.
