# N90: the upgrade suspended Java groups of 0.4.0

A tester (a model) found that a group that writes `List.copyOf(readings)` and later adds to what it reads failed at its first
reload after the upgrade.

**Cause.** Format 2 restores the written classes, but code of 0.4.0 expects the default ones.

**Fix.** A group that was attached in format 1 reads its briefcase without hints.

**Test.** `JavaReloadTest.groupOfFormat1ReadsTheDefaultClasses`. It failed without the fix, and passes with it,
as does the tester's script.
