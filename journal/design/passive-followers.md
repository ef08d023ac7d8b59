# Followers that store without applying (rejected)

## Problem

Each follower decompresses and applies every entry, only to be ready for an election. One or both could keep just the log, and receive the leader's snapshots.

## Experiment

In a build of `39144358`, a passive follower of a data shard applied nothing until it was elected. It received no snapshots, so the gain is an upper bound.
Three nodes with one shard each shared four cores of a busy host, with C2, G1 and fixed pacing. Each figure is one run, and all were exact.

The first two rows had 260,000 messages/s and exclude the compiler. The host's speed varied, so the second row divides by the generator's CPU time.
The kills had 200,000 messages/s, and a passive follower lacked about 7 s of log, which is less than the usual age of a snapshot.

| Passive followers | None | One | Both |
|---|--:|--:|--:|
| Server CPU time per message, ns | 4,646 | 4,362 | 5,078 |
| The same, relative to the generator | 3.92 | 3.53 | 3.24 |
| A kill: acknowledgements resume, ms | 181 | 626 | 546 |
| Highest output latency during the fault, ms | 555 | 1,377 | 1,230 |

## Decision

Every replica applies. A passive follower saves at most 6 to 10%, and tripled the outage, whose target is 100 ms.

With one passive follower, the election could prefer the other. That was not built. It would leave the ranking of leaders one candidate instead of two, and
the [states' digests](state-digests.md) no majority. The history of a mailbox would have two copies.

The devices' machine is a follower, but gains little. With C1, a follower applies a message of a hot mailbox in 210 to 260 ns, which is 1.3% of its core at 50,000 messages/s.

The patch is not in the history of this repository, because it could neither shorten the log nor serve as a product.
