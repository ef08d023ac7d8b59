# Equal lines hid a rotation

- **Found by:** a tester (a model), on real processes.
- **How it showed:** A `FAIL` between `OK` lines, or a whole run, was missing without a log line.
- **Cause:** The agent preferred the live file whenever it began with the sent lines, and took any prefix of it for an unfinished copy.
- **Fix:** A rotated file that continues differently proves a truncation. An equal one that the agent has not watched is undecidable, so it is sent and logged. See [the design](../design/followed-logs.md), which has the costs.
- **Test:** `RotationTest.equalLinesHideNoCopy` and `RotationTest.equalRunsAreAllSentAndReported` and `RotationTest.backupOfTheLiveFileIsNotSent`.
