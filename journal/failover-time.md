# Failover time

## Problem

Acknowledgements must resume within 1 s of a crash and 2 s of a freeze, and latency must be normal within 5 s. The suspects
were loading tens of thousands of briefcases, running uncommitted events again, and all shards of the failed node going to
one survivor.

## Findings

At 1,000,000 messages/s on a dedicated 32-core machine, the worst output latency exceeded the outage in acknowledgements by
only 50 to 300 ms. Briefcases load when their first message arrives, so neither loading nor repeated runs needed a change.
A freeze costs the election timeout, 1.2 to 1.5 s. It was not shortened, because collections of 160 ms occur at this load
and of 540 ms beside allocating handlers.

## Spreading the shards

The follower that times out first tends to do so for all shards of a node.

| Option | Cost |
|---|---|
| The other follower waits half a heartbeat | Up to 300 ms more if the chosen one has the shorter log; rejected without a run |
| The chosen follower refuses one pre-vote from an equal log and campaigns at once | Half a round trip |

With the second, the seven shards of the failed node split three to four in each of six faults. The split without it was
not recorded.

## Bounds for the deferred commit

`ShardSettings.commitAgeMs`, with 50,000 mailboxes at 150,000 messages/s on 8 cores of a machine with a load average of 30
to 100. Two alternating `failover` runs and one `campaign` run each, all exact:

| Bound | Worst latency after a kill, minus the outage | Catch-up after a freeze | Messages per CPU second |
|---|---|---|---|
| 0.2 s | 406, 191 ms | 2.4, 1.8 s | 28,700 |
| 2 s | 436, 558 ms | 2.1, 2.5 s | 29,800 |
| 10 s | 920, 830 ms | 1.4, 2.2 s | 29,300 |

Only the first column rises above the noise. At this rate fixed costs hide the CPU difference, which
[deferred-commit.md](deferred-commit.md) measures in the worker alone. The bound stays at 2 s: 10 s nearly doubles the delay
after a crash, and 0.2 s is not needed for the target.
