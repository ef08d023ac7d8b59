# A replacement with a changed middle counted as a continuation

- **Found by:** a tester (a model), on real processes, after [the follower's redesign](../design/followed-logs.md).
- **How it showed:** A result file with one `FAIL` for a `PASS` and one more line replaced the previous one. Only the last line was sent.
- **Cause:** A fingerprint covers 1 KiB at each end.
- **Fix:** Each position has a hash of all sent bytes, so the check also works after a stop. It covers replacements, copies of removed files, and files up to 1 MiB that were rewritten during a stop. A rewrite in place between two polls remains undetected, since a hash at each poll would slow all logs.
- **Test:** `SimilarFilesTest.replacementThatDiffersOnlyInItsMiddleIsSentWhole` and `middleThatIsRewrittenDuringAStopIsSent`.
- **Cost:** One multiplication per sent byte, and one more read of each replacement. Not measured. A position from 0.7.0 has no hash, so after a stop its file is still judged by the fingerprint.
