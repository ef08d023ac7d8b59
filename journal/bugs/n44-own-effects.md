# A transitive wait ignored the effects of a mailbox on itself

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | The wait returned before the `onArrival` of a mailbox that had moved itself. |
| Cause | A control effect on the own mailbox adds no route, so no further round covered it. |
| Fix | A mailbox counts these effects, and the wait repeats while that count changes. |
| Test | `IncompleteOperationTest.transitiveWaitFollowsAMailboxThatMovesItselfAndEndsUnderTraffic` |
| Cost | One stored counter. A wait for a mailbox that moves itself forever times out, like one for any other cycle. |

A route to itself was rejected: the wait repeats after any effect, so it would never end for a busy relay that had once moved itself.
