# The copy of a log without a sent line was lost

- **Found by:** a tester (a model), on real processes, after [the follower's redesign](../design/followed-logs.md).
- **How it showed:** During a stop, an empty log got lines and was copied to `console.1.log` and truncated. Those lines were skipped without a log line.
- **Cause:** That name may be another device's, as `eth0.1.log` is beside `eth0.log`, so it needed a sent line as evidence.
- **Fix:** Partial. Unsent content that the follower has seen, or an earlier file whose index has shifted, is evidence too. Without any, the files look like those of a second device that has started meanwhile, so the copy is still skipped, and now logged.
- **Test:** `SimilarFilesTest.unsentLinesContinueInACopyWithAnInnerIndex`, `shiftedFileIdentifiesACopyWithAnInnerIndex` and `unverifiableCopyIsReportedOnce`. `firstCopyWithAnInnerIndexIsSent` is expected to fail.
- **Cost:** One log line and one record for each such file.
