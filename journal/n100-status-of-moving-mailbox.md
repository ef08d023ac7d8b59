# `status` missed a moving mailbox

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | A suspended group vanished from 9 of 30 results. |
| Cause | A mailbox that left before the source reported, and arrived after the destination did, was in neither report. |
| Fix | A source lists its recent departures with their problems, and each shard its reservations. `TransitMerger` counts a departure whose reservation the destination had not consumed. |
| Test | `HiddenProblemTest.problemsOfMovingMailboxAreReported` |
| Cost | A few bytes of report for each departure of the last 8 to 16 s |

The opposite order of the reports still counts a mailbox twice for one result.
