# planMoves lost its traffic after 56 s

| | |
|---|---|
| Found by | The black-box check, once. It was never reproduced there. |
| Symptom | A mailbox forgot its traffic after 56 s instead of at least a minute. |
| Cause | A sweep's timer can be late by up to its slot of 3.75 s, as after a stall. A message that was accepted meanwhile aged with that sweep, and the next one followed after as little as 56.25 s. The figure matches, but no trace of that run exists. |
| Fix | A due sweep precedes each batch of messages, as it precedes an arrival. |
| Test | `TrafficRetentionTest.lateSweepDoesNotShortenTheAging` |
| Cost | One reading of the wall clock per batch |

Skipping late sweeps was rejected, because an overloaded node would then never free its idle state.
