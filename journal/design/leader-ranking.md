# One ranking for a shard's leader

The criterion of load is superseded by [divisible-load.md](divisible-load.md).

## Problem

Five classes decided who leads, each with its own query, thresholds and timers. On 499 machines, leadership moved 404 times in three minutes
with one real fault. In a run on 40 machines, all 14 changes were delegations of a machine with devices, and their returns.

## Design

`Ranking` compares the leader with one voter. The first criterion with a clear difference decides, and each has a band in which it does not.

| Criterion | The leader leaves if | It stays if |
|---|---|---|
| Eligibility | Its disk has been full, or it has lacked workers, for 6 s | The voter cannot lead |
| Delay | Its commits are 40 ms late, and four times later than they would be without it | The voter is twice as late as the leader |
| Site | Only the voter is at the preferred node's site | The voter is elsewhere |
| Load | The shard has traffic, the machine is 75% busy with 45 points from other programs, and the voter would be 10 points lower | The voter left for its load, and would be above 65% and not clearly lower |
| Preference | The voter is the preferred node | Otherwise |

The leader first ranks each voter's best case from what replication knows, and asks only a voter that would win. One query, `GetHealth`, replaces two and the offer's refusals.
The first two criteria act at once. The others wait for `Hysteresis`, which replaces the backoff of returns and the fixed intervals of delegation and substitution.

What changes: an idle shard no longer leaves a busy machine, any leader can pass a shard on for load or site, a slow leader prefers a successor at the shard's site,
and leaving for load counts as a resignation, so the return waits 4 s, or 32 s for a busy shard. The thresholds are those of
[slow-leaders.md](slow-leaders.md), [delegation.md](delegation.md) and [leadership-return.md](leadership-return.md).

## Rejected without a run

- One score, such as the logarithm of the delay plus the load. Load and delay have one cause, so their sum resigns earlier than either, and any weight that lets load
  outweigh the preference also lets it outweigh the site.
- Predicting every voter's load with the leader's cost. A restarted machine is busy with its start, and nodes that share a host's cores see one load, so the preferred node would never lead again.
- Only moving mailboxes. A machine that other programs fill needs the shard's fixed cost gone too, which is one transfer or a thousand moves.

## Measurements

`bench failover` with a kill, flapping, starvation and a slow disk, at 10,000 messages/s on three cores of a busy host, one run before and one after: the same
changes of leader in the same order, each within 0.6 s of the same time after its fault. Both runs were stopped in a fifth fault, a slow network, after the resignation.

On 80 machines with packing ([packing.md](packing.md)), no leader changed in 100 s at 210,000 messages/s. At 346,000, three machines passed a shard on for their load
and got it back after the hold, which is 4.5 changes per 100 machines and minute against a target of one.

**Wrong guess.** We took two thirds of a node's own CPU time as the cost of its leadership, as delegation had. But machines with devices were about 40% busy as followers, and the one
that led its site's shard reached 75%, of which at most 30 points were its node's. So the return was predicted at 60% and accepted. The cost is now all of the node's time. This has not run on a cluster.

In `DelegationTest`, a load that alternates every 5 s for 300 s changes the leader at most eight times.

## Revision after traces

[Traces](../measurements/slowest-moves.md) showed saturated leaders that stayed for 20 s. The criterion of load is now:

| Part | Rule | Why |
|---|---|---|
| The leader leaves | From 60%, if the voter would be 10 points lower. From 95%, its demand counts as 10 points more. | A leader with devices was about 70% busy, which leaves no room for a hot mailbox. |
| The load | The mean restarts after two seconds above 85%, and a saturated leader does not wait for a hold. Others see saturation one second earlier. | Nodes that share cores must see each other busy first. |
| The cost | 1.5 times the node's own time. On one core, at most 35 points plus 1.5 times the work of its messages. | Packets cost time outside the node. A slow machine's cost is not the voter's. |
| Steal time | It multiplies the cost on the voter by at most 1.5. | A follower with 20 of 30 points stolen led at 80%, not at 160. |
| The return | Only below 60% with the recorded cost, or once the shard is idle. After a failover, this applies if the node's host slows it. | Returns repeated the overload. |
| The transfer | Responses to batches name the successor, and senders connect to it and search there first. | About a hundred handshakes met the new leader. |

Dividing a slow leader's cost by its steal time was rejected: a machine's time without steal stayed the same when its steal rose from 5 to 40 points.
