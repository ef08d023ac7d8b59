# A deleted log stayed open

- **Found by:** a tester (a model), on real processes.
- **How it showed:** Its disk space was not freed after 90 s.
- **Cause:** Only a successor ended a file.
- **Fix:** A file without a name is closed after 30 s without growth, with a log line unless a later file has content. See [the design](../design/followed-logs.md), which has the costs.
- **Test:** `RotationTest.deletedFileIsClosedAndReported`.
