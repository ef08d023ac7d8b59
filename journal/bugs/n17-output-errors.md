# N17: commands exited with 0 when their output could not be written

A tester (a model) found that an export to a full disk printed 256 of 2,000 messages, acknowledged all, and exited with 0. Another
found that `tail` printed `?` for an unpaired surrogate.

**Cause.** `PrintWriter` hides write errors, and its encoder replaces unpaired surrogates.

**Fix.** `StandardOutputStream` throws an unchecked exception at the failed write and at every later call. Checking only at the
exit would not have prevented the acknowledgement. `tail` escapes unpaired surrogates.

**Test.** `OutputFailureTest` and `MailboxCommandsTest.tailEscapesAnUnpairedSurrogate`. They and the reproductions failed without
the fix, and pass with it.
