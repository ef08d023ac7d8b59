# Unattended operation

Problem: a campaign runs for twelve hours with nobody watching, so nothing may grow with time, and no input, handler or
full disk may halt a node. Current figures are in `docs/performance.md`. All runs here shared four cores with other jobs.

## The hour

Three suspected leaks appeared in the class histograms of the first ten minutes. None was one.

| Growing class | Bound |
|---|---|
| `Outbox`, `Route`, `Channel` | One per mailbox. With skewed traffic the last mailboxes send their first output after ten minutes. |
| `RequestLog.Entry`, `MailboxLocation` | 15 minutes of requests; 16,384 hints per shard |
| Truffle call targets | `DefinitionSource` oscillates between 150 and 225, with the interner's two generations and the caches, over 2,828 definitions. |

From minute 22 to 59 the live heap of the node that was never killed grew by 3 MiB. Of that, 1.3 MiB was G1's filler
objects. About as much was sender identities and their strings: a move ends their sharing, so they approach the channel
count, which stayed at 40,000. Resident memory grew by 63 MiB in the last 45 minutes. Native memory tracking was off, so
the cause is unknown. The histograms force full collections, which would hide a leak that only old garbage causes.

## A full heap

With a 384 MiB heap, a briefcase that was still below `maxBriefcaseBytes` halted its leader with `OutOfMemoryError`, and then
the next leader. The watchdog limits what one run retains, but nothing limited the sum of many runs.

| Option | Result |
|---|---|
| Count encoded briefcase bytes per node | Not built: it misses decoded objects, and a move counts a briefcase twice. |
| Treat a full heap as a full disk | Not built: it stops every sender, and timers keep growing briefcases. |
| Use the heap usage after the last collection | Not built: after a young collection it includes old garbage, so it would suspend healthy groups. |
| Confirm that usage with a forced full collection, at most a twentieth of the time; limit 75% | A node still halted. 150 handlers fill 256 MiB within a few seconds. |
| No rate limit until the shortage is confirmed; limit two thirds | Kept. 1 to 1,000 growing briefcases, of bytes or of small objects, halted no node at 256 MiB. |

One briefcase is also limited to a fifth of the heap, because a read encodes it into one response.

The costs: near the limit, forced collections of 200 to 300 ms came about once a second; and during a shortage every
briefcase above 1 KiB that grows is suspended, not only the largest. Channels, subscriptions, timers and outboxes are not covered.

## A full disk

Real processes on tmpfs volumes refused sends and recovered as designed. Two things changed:

- `status` said healthy while sends got `DISK_FULL`. It now names the node.
- When the page allocator could not write, it took direct memory without a bound. A restart on a full disk restores the whole
  backlog that way. It now stops at twice its budget and waits. A committed entry cannot be refused, and the other replicas
  already tolerate a paused node.

## Extreme requests

`ExtremeRequestsTest` builds requests and effects from their record declarations, with one field in ten extreme, and sends
them to a simulated cluster. It found no failure in applying the log, and two before it, each with the operator role:

| Input | Failure | Found |
|---|---|---|
| `CollectReports` with `loopCount` 0 | Division by zero | In 15 of the first 20 seeds |
| `GetBriefcase` with a negative resume token, before the first commit | `NullPointerException` | At seed 206 |

800 seeds of 2,000 requests pass after the fixes. The first generator drew `handlerMask` as a small number, so no replace
or detach handler ever ran. The assertion on coverage showed that.

## Growth

`listMailboxes` over 2,000,000 mailboxes made no progress for five minutes. `ByteWriter` doubled its capacity in an `int`. Above 1 GiB
that overflowed, and every further write copied the whole array. The call takes 34 s with the fix. Its console needed about 10 GiB,
and a result above 2 GiB is refused.

During the creation, young collections took 1 to 2.5 s, because each node had one collector thread on a shared core.

## Idle CPU

200,000 mailboxes, four event loops per node, mean of three nodes, from 10 s after the set-up:

| Version | Window | Total | Event loops and disk threads |
|---|---|---|---|
| 16 sweep entries a minute | 100 s | 3.3% | 2.1%, 105 wake-ups a second |
| Sweeps collected into one entry | 100 s, at the same time | 3.9% | 1.3% between entries, 59 wake-ups a second |
| The same, later | 60 s | 4.5% | 1.6% |
| C2 thresholds 10 to 20 times higher | 60 s | 3.0% | 2.5% |

- A deferred sweep joins the next entry of its shard, so the order in the log is unchanged and a busy shard sweeps on time.
  A schedule of its own for idle shards would have let counters run early or late when traffic is intermittent.
- The guess that sweeps were the main cause was wrong. Their saving is smaller than the variation of the JIT compiler, which
  compiles each method on the heartbeat path when its count reaches the threshold. After five minutes the total was still 3.0%,
  and after 14 minutes 1.5%.
- Higher thresholds move the cost from the compiler to slower code. They were not kept: they miss the target too, and their
  effect on warm-up under load was not measured.
- Fewer heartbeats would lower both parts, but would delay the failover of an idle shard whose leader is frozen.
