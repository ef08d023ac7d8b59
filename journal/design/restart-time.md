# Stalls after a restart

## Problem

The black-box check ran two nodes on each two-core machine, and had three unexplained stalls. The logs of the two machines
that it destroys are lost, and those of the 14 s run were not fetched. The causes come from the other machines' logs, in two
runs of the same schedule, and from a local reproduction.

| Stall | Cause |
|---|---|
| No acknowledgement for 14 s after a freeze, 15 s after another machine's restart | The quorum needed the restarted node. Nodes took up to 19 s to read their data directory, and must then receive the entries that they missed. |
| 45 s until the last acknowledgement after a power loss of all machines | The restart rule waits for the slowest of three such nodes. Each leader then applies its whole log. |
| A move of 75 s | Inferred from the times, because the client's record is lost. Three shards waited 35 s for learners on a new machine, and a planned double fault then stopped them for 40 s. |

The first guess was a timeout or a backoff. `AvailabilityTest` refuted it: in the simulator, where computing is free, 100 seeds
of each fault soon after a restart gave at most 360 ms after a kill, and 1,760 ms after a freeze, power loss or isolation.

The second guess was that large apply batches block the loop. By the profile a batch takes about 6 ms. A node that restarted on
one core under the check's workload took 42 s to lead again, with 1.5 GB of log for 97 MB of snapshots. Its first 33 CPU seconds:

| Threads | Share |
|---|---|
| Event loop | 21%, of which reading the data directory took 0.6 s |
| JVM compilers | 18% |
| Start of GraalJS and its compiler | 17% |
| G1 | 17%; humongous frames started 17 of its 22 marking cycles |
| Disk threads | 10% |

## Changes

| Change | Its own gain |
|---|---|
| A restarted one-core node starts the JavaScript engine when it first needs it or leads a data shard, or after 30 s. | See the next table. |
| A snapshot that is 36 to 60 s old is replaced at 3 times its size instead of 12. | 465 to 537 MiB on disk after 100 s, instead of 672 to 792. |
| A replica with over 16 MiB to apply campaigns later. If it wins with the longest log, it yields to a voter that has applied the log. | In `ReplayTest` a commit follows within 0.2 s and 2 s. Before, it waited for the replay. |
| A loop that replays any shard postpones the return of leadership, for about 18 s at most. | Not measured. The logs showed leadership changing sides up to six times in 8 s. |
| The target of that return compiles the handlers during the 3 s warm-up, not after it. | Not measured alone. |
| A follower has caught up only if its disk has too. | A follower with a full disk had caused six failed transfers of one shard in 10 s, each a pause of up to 1.2 s. |
| Heaps of 1 to 4 GiB get 4 MiB regions. | No cycle from humongous frames in one restart. No gain in time was shown. |
| A larger symbol table | Symbol lookups fell from 7.4% to 3.0% of the start-up CPU. |

Three one-loop nodes with 1.5 GiB heaps and data in tmpfs held six 16 MiB briefcases, and were offered 18,000 small messages and
6 MB a second. A node was confined to one core from its restart. Other jobs kept the load average at 25 to 78. The first two
rows alternated.

| Build | Pause when a node freezes 5 s after another was started | Move to a node, from its start | Acknowledgements after all were killed, from the start |
|---|---|---|---|
| 2e2546d | 5.1, 7.5, 7.0 s | 20.1, 22.9, 16.4 s | 10.5, 14.9, 15.0 s |
| 32b6c1f | 4.8, 3.7, 4.2 s | 16.7, 15.0, 15.8 s | 5.0, 6.1, 7.9 s |
| 32b6c1f, engine started at once | 9.7 s | 21.6 s | 13.8 s |
| 32b6c1f, default regions | 3.5 s | 14.7 s | 4.7 s |

The age rule first also fired on idle shards, which `ReplicationFaultTest` reported as a surplus snapshot file. The postponement
first had no limit, so a follower that never caught up would have blocked all moves to its node.

## The cost of start-up

An empty one-core node needs 9 to 12 CPU seconds: 45% in the JVM's compilers, 30% loading and linking classes, and the rest
mostly interpreting start-up code. Two runs each:

| Variant | CPU seconds | Decision |
|---|---|---|
| Default | 11.7, 12.0 | |
| No bytecode verification | 11.4, 10.6 | Too little |
| Without the Graal compiler, which restores the JDK's class archive | 9.3, 6.5 | Handlers would stay interpreted. |
| The same with an archive of the node's classes | 5.1, 3.6 | The same |

A class archive would remove about half of the cost, but the JVM refuses one beside `--upgrade-module-path`, which the compiler
needs. A `jlink` image that contains the compiler should allow both. It was not built: it would be a private copy of the JDK that
the system's security updates do not reach.

A node with four or more cores also touches its heap before it listens, which delayed that by up to 6 s on a virtual machine.
[garbage-collection.md](garbage-collection.md) has the reason.
