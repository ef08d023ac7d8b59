# Draining a disk without a free byte sometimes stopped

| | |
|---|---|
| Found by | An earlier check by a model |
| Symptom | In 2 of 7 runs of the scenario, an acknowledgement timed out. |
| Cause | A log that fills fast, or whose spare is unfinished, continues in a file that grows. In the examined run, two of three nodes had such a file when the disks filled. |
| Fix | `ReserveFile` holds 4 MiB per event loop, and frees it at the first refused write of the log. |
| Test | `FullDiskRestartTest` with three restarts, of which the last needs a growing file. The scenario then passed 14 of 14 runs. |
| Cost | 4 MiB of disk per event loop |

This only postpones the general case: a program that keeps taking all free space still stops draining and elections. The test with four restarts is expected to fail.
