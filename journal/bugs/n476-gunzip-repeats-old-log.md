# Decompressing an old log sent it again

- **Found by:** a tester (a model), on real processes, after [the follower's redesign](../design/followed-logs.md).
- **How it showed:** After `gunzip console.log.3.gz`, an old `FAIL` arrived again without a log line.
- **Cause:** Each rotated name without a record counted as unsent.
- **Fix:** A file with the name and modification time of a recorded compressed one is skipped. While it is incomplete, the follower waits up to 5 s. Any other rotated file that appears after later lines is sent, and logged.
- **Test:** `SimilarFilesTest.decompressedFileIsNotSentAgain` and `fileThatReturnsToTheDirectoryIsReported`.
- **Cost:** A decompression delays the log by up to 5 s. A longer one still repeats the file, and that is logged.
