# A blocked standard error stopped a node at its next log line

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | The node was healthy until a failover, and then hung. |
| Cause | Event loops wrote to the pipe themselves. |
| Fix | `AsyncLogStream` writes on its own thread, buffers 1 MiB, and reports what it drops. An exit waits up to 2 s for it. |
| Test | `BlockedLogTest` |
| Cost | A kill can lose the last lines. |

An uncaught exception also waits up to 2 s for a blocked log. From the code, that only delays the failover: the failed thread itself waits, and the other event loops have states of their own.

Workers still write to the inherited descriptor directly.
