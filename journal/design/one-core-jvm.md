# JVM options for a whole core

[optimizing-compiler.md](optimizing-compiler.md) has a later attempt to use C2.

Problem: with a young generation of 12 MiB, log entries in flight were promoted, and each first touch of the old generation cost a virtual machine
about 2 ms per MiB inside a pause.

A primary node with exactly one core, and a device process on one, now get a pre-touched heap of 128 MiB with a young generation of 48, and compile
thresholds at a fiftieth. Secondary nodes, nodes with less than a core, and nodes with their own `-Xmx` keep the small heap.
[batch-once.md](batch-once.md) has the single steps.

Each row is **one** exact run on its own group of 30 machines, with that file's load and the hot mailbox, on a build shortly before a600d98.
Times are p50 / p99 in milliseconds.

| Compiler | First 120 s | While moving | Next 90 s | While moving |
|---|---|---|---|---|
| C1 only (chosen) | 35 / 138 | 66 / 487 | 32 / 85 | 48 / 127 |
| With C2 | 42 / 8,921 | 1,916 / 10,142 | 33 / 138 | 69 / 195 |

C2 saves 4 to 11 points of CPU once it has finished. The machines were 46% busy, and 69% with devices. Near 85%, their host throttles them in stalls of 20 ms.

Running all threads under `SCHED_BATCH` gave 51 / 254 against 47 / 257, in one run each at 7,333 messages/s per machine, and was dropped.
