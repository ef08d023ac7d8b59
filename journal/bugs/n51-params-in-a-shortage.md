# setParams had no heap check

Found by a tester (a model): `setParams` with 100 kB for each of 4,000 mailboxes halted two of three nodes.

**Cause.** Admission checked for a shortage only before an attach.

**Fix.** During a shortage, `setParams`, `replaceGroup` and `setController` draw on the allowance for growth, so a small repair still passes.
A mailbox's header holds all its definitions in one array, and pending replacements could pile up behind a backlog, so their sum has a limit too.

**Tests.** `HeapLimitsTest.shortageRefusesLargeParamsCodeAndControllers` and `definitionsOfOneMailboxAreLimited`.

**Cost.** These calls can fail with `LIMIT_EXCEEDED`.
