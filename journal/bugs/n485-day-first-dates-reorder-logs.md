# Rotated logs with day-first dates arrived out of order

- **Found by:** a tester (a model), on real processes, after [the follower's redesign](../design/followed-logs.md).
- **How it showed:** Of the files `console.log-DD-MM-YYYY` from a stop over the end of a month, 2 November preceded 1 November.
- **Cause:** Names of one form were always sorted by their numbers, from the left.
- **Fix:** Names decide only if they differ in a last counter or in a date that starts with the year. Otherwise the modification times do, and a conflict of both is logged. A first version omitted counters such as `console.log-7`, and failed 5 seeds of `RandomRotationTest`, whose clock steps.
- **Test:** `SimilarFilesTest.modificationTimesOrderOtherFormsOfDates`.
- **Cost:** A clock step can reorder files with other names, including zero-padded counters. That is logged.
