# One file that started with FF FE stopped the follower for good

- **Found by:** a tester (a model), on real processes.
- **How it showed:** No later file was sent, even after a restart.
- **Cause:** The check of the encoding threw before the search for a rotation.
- **Fix:** A rotated UTF-16 file is logged and skipped. Without a null byte in its line ending, such a start is noise, and the file is sent. See [the design](../design/followed-logs.md), which has the costs.
- **Test:** `FileFollowerTest.utf16FileStopsNoLaterFile` and `noiseThatLooksLikeAByteOrderMarkStopsNothing`.
