# Java handlers in worker processes

## Problem

Java handlers ran on threads of the node. A watchdog stopped a run that retained too much, but only at a poll in the handler's own
bytecode. With 256 MiB heaps, `new long[1 << 20][1 << 10]` on 30 mailboxes halted two of three nodes.

## Options

| Option | Result |
|---|---|
| Bound each run and batch with the thread's allocation counter | Not built: one bytecode or JDK call fills the heap between two readings. The counter also cannot tell garbage from retained data. |
| Run in the node, and move only long runs to a process | Not built: the first run can already fill the heap. |
| Run in the process of V8 | Not built: that JVM has C1 only and a small heap, and a Java handler could stall the JavaScript ones. |
| Separate processes under the same supervision (chosen) | `RemoteWorker`, its crash attribution and its admission of results are shared. Only the encoding of a batch differs. |

## Results

All runs shared 20 cores with other work, at a load of 30 to 80.

| Test | In the node | In workers |
|---|---|---|
| The allocation above | Quorum lost | All nodes serve, and the 30 groups are suspended within 15 s. |
| `bench peer --handlers java --rate 500000`, one run each: messages per CPU second | 94,000 | 106,000 |
| The same: median and p99 latency | 10 and 43 ms | 18 and 64 ms |
| The same: peak resident memory | 10.7 GiB | 12.0 GiB |

Beside that allocation, the longest wait for 12 healthy Java groups was first 5 to 13 s, because each faulty group filled the shared
process once. Code that fills the heap or ignores a stop now counts as destructive, so its other groups skip that process. The longest
wait was then 2.3 and 4.7 s, the 95th percentile 50 ms, and the longest for JavaScript groups 88 ms.

Workers of long runs first had the node's heap limit. With 12 GiB nodes and many shards, the same test overloaded the machine.
