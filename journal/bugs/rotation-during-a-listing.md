# The agent sent a rotated file twice

- **Found by:** a tester (a model), in one of four fault runs with a rotation about every three seconds.
- **How it showed:** All 240 lines of one rotated file arrived twice, 40 ms after the next rotation.
- **Cause,** from the code and those times: the agent finds its open file in a listing of the directory, to record it as sent. A listing is not atomic, and misses a file that is renamed meanwhile.
  The next listing then had it as an unsent file. A missed successor could have been skipped likewise. The test of random rotations never rotated during a poll.
- **Fix:** The agent lists the directory until two listings agree on the files whose names start like that of the log.
- **Test:** `RotatedFilesTest` (now `RotationTest.filesAreFoundWhileTheyAreRenamed`), which fails without the fix. On real processes, over 700 further rotations with eight kills were exact both with and without it, so they do not confirm the cause.
