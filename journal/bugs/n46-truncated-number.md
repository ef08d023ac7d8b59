# N46: `send --resume` saved a truncated number

A tester (a model) found that after the writer of a pipe was killed, the mailbox had `2` instead of `251585`.

**Cause.** An unterminated last line was sent, and the next run skipped it by count. Only a number is still valid JSON when it is
truncated.

**Fix.** With `--resume`, such a line is refused with its number and the reason. A regular file is no exception, because it may be
a partial copy.

**Test.** `MailboxCommandsTest.resumeDoesNotSaveANumberThatMayBeTruncated`. It failed without the fix, as did the reproduction on
node processes; both pass with it.
