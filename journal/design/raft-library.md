# Raft library or a core of our own

## Problem

Every send, and every step of a move, waits for a Raft commit. The core must also run in the deterministic simulator.
An earlier experiment compared three libraries with a hand-written minimum, with 12 groups per process:

| | Minimum | MicroRaft 0.9 | SOFAJRaft 1.4.1 | Ratis 3.3.1 |
|---|---|---|---|---|
| Cores at 200 entries/s per group | 0.82 | 0.87 | 2.4 | 2.6 |
| Accepts an injected clock, executor and random generator | | yes | no | no |

MicroRaft was the only candidate, but it keeps one append in flight per follower. Both it and a pipelined core were
therefore built behind one interface, on the same store, snapshots, wire format and restart rule.

## Decision

The pipelined core stays. Commit `68118a1943dfa76b1f53488a0bc380361a7d564b` removes the adapter and the interface; in
its parent, `-Dpostrider.raft=microraft` selects the library.

The library would have won a tie. On one machine the results are close to one. Across a 40 ms link they are not, and
the adapter (814 lines, using MicroRaft's internal classes) was as long as the core that it stood in for (779 lines).
The cost is more frames on a slow link, and Raft code that only this project has tested.

## Simulated time

One shard on three replicas, with 0.02 to 1 ms per disk write. Times are p50 / p99 in ms.

| | MicroRaft | Pipelined |
|---|---|---|
| Commit, 0.4 ms round trip, 500 entries/s of 4 KiB | 0.6 / 1.2 | 0.6 / 1.2 |
| Frames per entry there | 8.0 | 4.0 |
| Commit, 40 ms round trip, same load | 58.6 / 79.1 | 40.3 / 40.9 |
| Frames per entry there | 0.2 | 4.0 |
| Commit, 40 ms round trip, 20 MB/s | 58.9 / 79.6 | 40.3 / 41.0 |
| Leader killed until the next commit, 500 seeds | 31 / 251 | 21 / 32 |
| Leader frozen until the next commit, 500 seeds | 1,301 / 1,471 | 1,291 / 1,491 |
| `ReplicationFaultTest` seeds passed | 5,000 of 5,000 | 25,000 of 25,000 |
| `bin/simulate` seeds passed | 300 of 300 | 300 of 300 |

The adapter failed two scripted tests that the pipelined core passes: the sequence of pauses and an isolated follower
caused an election, and a leader that could not write was not replaced. Neither was fixed.

## Real processes

Three nodes on one 32-core machine, in alternating runs. Other jobs kept the load average between 40 and 90, so the
spread between runs is as large as most differences. Every run was exact. Cells list the runs in order.

| | MicroRaft | Pipelined |
|---|---|---|
| `campaign`, 20,000 mailboxes, 100,000/s: ack p50, ms | 10.8, 9.9, 11.7 | 12.1, 9.2, 5.7 |
| Ack p99, ms | 76, 52, 76 | 119, 54, 43 |
| p99 while moving, ms | 169, 181, 231 | 338, 117, 274 |
| Server cores | 6.6, 6.3, 7.1 | 6.5, 6.3, 8.1 |
| Peak RSS, MiB | 2,761, 3,258, 2,905 | 2,611, 3,225, 3,555 |
| `hot-move`, 20,000/s: median pause, ms | 26, 21, 28 | 18, 34, 10 |
| `failover`, 30,000/s: `failoverMs` | 415, 985 | 470, 300 |

## What the adapter needed

| MicroRaft behaviour | Adapter |
|---|---|
| Periods are whole seconds | Scaled the clock and the timers |
| The log is in the heap | Gave it empty operations, and took the payloads from the store when sending |
| The store and snapshots are synchronous | Dropped its flush task, set the flushed index directly, and took snapshots outside it |
| It ignores the higher term in a rejected pre-vote | Forced the term |
| It backtracks one entry per round trip, and never below the match index | Set both indexes from the follower's hint |
| It commits with two of four voters | Computed the commit index again |
| `NullPointerException` in its log in up to 13 of 5,000 seeds | Kept a restored snapshot away from the next multiple of the snapshot interval |

## Wrong guesses and side results

- The in-heap log was expected to decide the memory comparison. The adapter avoided it, and RSS did not differ.
- Pipelining was expected to save CPU. It does not: one append in flight forms larger batches by itself. In one profile
  at 100,000 messages/s, the event loops of the three nodes took 3.7 cores and the log threads 1.4.
- A minimum of 3 ms between a shard's proposals gave an ack p99 of 38 and 37 ms against 74 and 74 ms, and 5.6 and 5.5
  cores against 7.1 and 4.6. The machine was too busy to decide on that.
- An idle leader sends every other heartbeat. In one pair of `bench idle` runs that lowered CPU per node from 5.9% to
  5.7%, because periodic sweep entries kept the data shards busy; without the sweeps, from 5.4% to 4.1%.
