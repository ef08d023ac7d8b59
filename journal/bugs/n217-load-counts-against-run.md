# N217: Loading a briefcase counted against a run

Found by a tester (a model) in 0.7.0. After a move, a Java `TreeMap` with a `Collator` took longer than `timeoutMs` to load, and every later message became a dead letter.

**Cause.** The worker decoded inside the run, and the scheduler could not tell a failed load from a failed handler.

**Fix.** Loading accepted code, and reading, migrating or writing a Java briefcase, are steps with their own limit: 10 s, plus 10 s per MB. Accepted JavaScript code gets 10 s to evaluate.
A result says whether the load failed, also after a crash of the worker. The scheduler logs that like a failed commit, which suspends and skips nothing. A flat 60 s was rejected, because a looping codec would hold its lane that long.

**Test.** `LoadLimitTest`, `FaultyGroupTest.failedLoadSuspendsAndSkipsNothing`, `definitions/unreadable-briefcase.js`.

**Cost.** A codec that loops holds its lane for 10 s per attempt instead of one timeout.
