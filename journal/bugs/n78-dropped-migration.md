# A queued replacement dropped a failed migration

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | A total was 2,400 instead of 402,000, without an error. |
| Cause | A replacement that was queued before the failure was taken for its repair. |
| Fix | A failed migration always suspends the group. `replaceGroup` then supersedes all pending replacements, because they expect the failed migration's result. `setParams` retries it. |
| Test | `GroupLifecycleTest.failedMigrationSuspendsBeforeQueuedReplacementsUntilOneRepairsIt` |
| Cost | A repair that arrives before the suspension must be repeated. |

Only the order in the log tells a repair from a next version. A script that applies two versions must wait between them.
