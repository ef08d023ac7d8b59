# `logs` reported 5e14 missed lines after a restore

| | |
|---|---|
| Found by | A tester (a model), on real processes |
| Symptom | `postrider logs` printed all lines, and a notice that 522,842,729,152,510 were no longer retained. |
| Cause | It took each gap in the ids for dropped lines, but a restore or forced recovery skips ids. |
| Fix | Each line says how many lower ids were skipped. |
| Test | `ReconciliationTest.logReaderSkipsNoLineAndHandlersSeeTheOffsetsOfSubscribers` checks the numbers that the command subtracts. |
| Cost | Up to 9 bytes for each line of such a mailbox |

The gap of a forced recovery that ran on 0.5.0 is still reported as lines.
