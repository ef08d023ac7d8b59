# A wait threw although it was asked to report

| | |
|---|---|
| Found by | A tester (a model), as a lead. The test reproduced it. |
| Symptom | `waitUntilHandled` with `onUndelivered: 'report'` threw `DEAD_LETTERS` once the letters had paused their group. |
| Cause | Only the client knew the option, and the leader failed the wait for such a group. |
| Fix | The request carries the option, and the wait returns the group with its backlog. |
| Test | `OutboxLimitsTest.waitCanReportAGroupThatItsDeadLettersPause` |
