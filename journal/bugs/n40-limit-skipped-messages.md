# The briefcase limit skipped messages

Found by a tester (a model). A group with `onError: 'deadLetter'` that mentioned `Reflect` turned messages into dead letters at `maxBriefcaseBytes`, and was not suspended.

**Cause.** Such code is encoded after each run, and a failure there counted as the run's.

**Fix.** A limit that this check finds is reported as a failure of the commit. It has no cost.

**Test.** `CommitTimingTest.briefcaseLimitFailsTheCommitOfCodeWithReflection`.
