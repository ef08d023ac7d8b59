# `status` missed a moving mailbox

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | A suspended group vanished from 9 of 30 results. |
| Cause | A mailbox that left before the source reported, and arrived after the destination did, was in neither report. |
| Fix | A source lists its recent departures with their problems, and each shard its reservations. `TransitMerger` counts a departure whose reservation the destination had not consumed. |
| Test | `HiddenProblemTest.problemsOfMovingMailboxAreReported` |
| Cost | A few bytes of report for each departure of the last 8 to 16 s |

**Second fix.** The opposite order of the reports counted a mailbox twice, and a departure had neither its backlog nor its lag. A destination now lists its arrivals of
the last 4 s, and `TransitMerger` subtracts those whose departure the source does not list. Backlog bytes no longer include departures and reservations. The tests are
`movingMailboxIsCountedOnce`, `backlogOfMovingMailboxIsReported` and `lagOfMovingMailboxIsReported`.

**Third fix.** A leader does not know the released departures of its predecessor, so nothing was subtracted in the first 8 s of its term. An arrival now has the stream id of its copy, which
shows whether that leader made it (`mailboxThatMovesEarlyInTheTermOfItsSourceIsCountedOnce`).
