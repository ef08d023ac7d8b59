# Moving work off a busy machine

Superseded by [leader-ranking.md](leader-ranking.md), except for `PromptFollower`.

## Problem

The machine that sends to a hot mailbox was 83 to 93% busy, where its host throttles it. Its node caused about 40 of those points. To find the most
that placement could gain, one run kept all shards off that machine. Its load fell to 43%, and the p99 of all messages from 115 to 53 ms.

## Design

| Part | Rule |
|---|---|
| `Delegation` | From 75% of load, of which 45 points come from other processes, the preferred node hands its shard to the least busy voter of its site. That voter must stay below the node's present load. |
| The return | The delegate offers the leadership every second. The node accepts when it would stay below 70%, or below the delegate's load. |
| Named machines | A creation or move that names a machine or node claims the shard for it. The claim lasts until the node restarts. |
| `PromptFollower` | Followers report their load. A less busy one gets each entry at once if it is at most 0.15 ms later per point. |

Moving the mailboxes instead would raise their epochs and run `onArrival`. A claim per mailbox would survive restarts, but creations do not carry their target. Neither was built.

## Measurements

`bench campaign --remote-devices` on cold one-core machines with two nodes each, 2,000 messages/s per machine, and one mailbox with 50,000/s that hops every 2 s.
Each cell is one exact run of 50 or 60 s after 30 s, with a fresh seed. Runs of one size used the same machines. Times are p50 / p99 in milliseconds.

| Machines | Build | All messages | p99 while moving | The hot sender's machine, % busy |
|---|---|---|---|---|
| 20 | 6270324 | 30 / 109 | 170 | 93 |
| 20 | 4649a67 | 29 / 115, 25 / 81 | 189, 177 | 88, 83 |
| 20 | Delegation from 70% | 27 / 67, 24 / 56 | 143, 88 | 73, 61 |
| 20 | Also `PromptFollower` | 28 / 70, 26 / 64 | 92, 125 | 71, 68 |
| 100 | The same (486e862) | 29 / 139 | 172 | 72 |
| 100 | Delegation from 65%, with a smaller required gain | 26 / 151, 26 / 139 (profiled) | 306, 547 | |
| 40 | The same | 29 / 179 | 246 | 71 |
| 40 | From 75%, with an earlier return (chosen) | 28 / 120 | 199 | 65 |
| 40 | Also [type feedback](../measurements/moving-tail.md#deoptimization-at-an-arrival) | 30 / 111 | 146 | 71 |

`PromptFollower` lowered that machine's event loop from 11.5-12.2 to 9.0-10.9% of the core. Its gain in latency is within the noise.

At 20,000 messages/s per machine, 486e862 sustained the load on 20 machines, with 61 / 274 and 342 while moving. On 100 machines it was exact but
**not sustained**: 107 / 16,646. The machines were 78% busy on average, and the slowest had no idle time. 32 leaders resigned.

## Wrong guesses

- We expected an even load to be best. Delegating from 65% brought nearly all 100 machines between 40 and 65%, and the p99 of other moving mailboxes from 147 to 83 ms.
  But a hot mailbox needs about 35 points, which no machine of a site with two then had.
- An earlier attempt kept all mailboxes off machines with devices, whatever their load ([cpu-pressure.md](cpu-pressure.md)). We took its failure to mean that placement could not help.

## What remains

In samples of each thread's time every 200 ms, most latencies above 130 ms coincide with a hot mailbox's leader that has under 5% of idle time. Such a machine is 45 to 60% busy
without that mailbox. The JVM's compiler adds bursts of 20 to 50 ms throughout the first minute. This is not a floor of the hardware.
