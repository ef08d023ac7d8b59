# N268: A change of a static field reached other groups

Found by a tester (a model) in 0.7.0. One mailbox raised a limit in a static map and restored it later. Groups in between missed their violations.

**Cause.** Only commits compared the constants, and the groups of one code share their classes on a thread.

**Fix.** `ConstantSnapshots` compares up to 64 values after each run, and all values at the end of each task and after the codec has run. Comparing once per batch was rejected, because two groups can change and restore a value within one.

**Test.** `SharedStateTest`.

**Cost.** Code without mutable constants pays two checks of an empty list. A large mutable table is compared after each task instead of each commit. Neither was measured.
A change to such a table that the same task reverts still passes; no other group sees it.

**A regression (N467).** The first fix compared the constants after the group's `writeBriefcase`, which suspended a stored group whose codec reuses a static buffer; 0.7.0 ran it. A tester (a model) found that in an upgrade.
A change by the codec now keeps the commit and discards the classes, so no run sees it (`SharedStateTest.changeByTheCodecCommitsAndReachesNoRun`). Such code is loaded again after each commit.
