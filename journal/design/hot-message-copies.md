# Copies of a message on a node with one core

## Problem

Such a node uses only the C1 compiler, which calls a native method for each bulk copy of a direct buffer. These are ns per operation, the best of 40
rounds on a busy host:

| Operation | C2 | C1 |
|---|--:|--:|
| Eight bytes into an array | 0.7 | 2.2 |
| Eight bytes into a direct buffer | 0.9 | 8.3 |
| 110 bytes between arrays | 8.4 | 7.5 |
| 110 to 140 bytes to or from a direct buffer | 8.4 to 9.0 | 57 to 62 |

Each replica stored a message with seven small writes and one bulk copy, and the leader read it with another.

## Decision

The store assembles consecutive records in an array of 8 KiB, and writes that to its page when it is full or before any read. Tasks, moves and snapshots copy
adjacent records together. Larger inlining limits for C1 left the bulk copy at 47 to 49 ns.

## Result

In [three simultaneous pairs](javascript-message-path.md#in-a-cluster), the three loops together took 7,051 to 7,134 ns per message instead of 7,422 to 7,584.

## What remains

The hot leader's profile is flat. LZ4 is 5 to 7% of the node's samples and TLS 4%; prediction, digests and entry encoding are each below 2% once the store is excluded.
In one pair, larger inlining limits for all of C1 saved 5% of the loops' time, but the compiler took three times as long, and the sum rose by 3%.
