# A log that was renamed before its first line was lost

- **Found by:** a tester (a model), on real processes.
- **How it showed:** Lines 1 to 5 of 8 never arrived, without a log line.
- **Cause:** At offset 0 the agent stored no identity, and kept no descriptor.
- **Fix:** An empty file has a record and stays open. See [the design](../design/followed-logs.md), which has the costs.
- **Test:** `RotationTest.fileThatIsRenamedBeforeItsFirstLineIsSent`.
