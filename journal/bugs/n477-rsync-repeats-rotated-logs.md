# A directory that `rsync` mirrors repeated its rotated logs

- **Found by:** a tester (a model), on real processes, after [the follower's redesign](../design/followed-logs.md).
- **How it showed:** Each rotation at the device repeated a file, after lines of the next one.
- **Cause:** `rsync` replaces `console.log` before `console.log.1` exists, and the follower looked for the copy only at that moment.
- **Fix:** The follower commits no change of its generations while a temporary file of `rsync` for a rotated name exists. A copy that still arrives late continues the replaced file while that is open, and its last lines are logged as out of order.
- **Test:** `SimilarFilesTest.mirroredRotationsKeepTheOrder`, `lateCopyOfAReplacedFileRepeatsNothing` and `abandonedTransferDelaysNoRotationForGood`.
- **Cost:** The new log waits for the transfer plus 0.5 s, or 10 s for a stalled one.
