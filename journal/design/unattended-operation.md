# Unattended operation

Problem: a campaign runs for twelve hours with nobody watching, so nothing may grow with time, and no input, handler or
full disk may halt a node. Current figures are in `docs/performance.md`. All runs here shared four cores with other jobs.

## The hour

In the first run, on commit `452c094`, three suspected leaks appeared in the class histograms of the first ten minutes. None was one.

| Growing class | Bound |
|---|---|
| `Outbox`, `Route`, `Channel` | One per mailbox. With skewed traffic the last mailboxes send their first output after ten minutes. |
| `RequestLog.Entry`, `MailboxLocation` | 15 minutes of requests; 16,384 hints per shard |
| Truffle call targets | `DefinitionSource` oscillates between 150 and 225, with the interner's two generations and the caches, over 2,828 definitions. |

From minute 22 to 59 the live heap of the node that was never killed grew by 3 MiB. Of that, 1.3 MiB was G1's filler
objects. About as much was sender identities and their strings: a move ends their sharing, so they approach the channel
count, which stayed at 40,000. Resident memory grew by 63 MiB in the last 45 minutes.

### Resident memory

Two later runs used native memory tracking and `smaps`, a 3 GiB initial heap, four event loops and no forced collections.
The table follows one node of each that was never killed. The first was trimmed by hand at minute 21, which freed 100 MiB.

| MiB | Released code, minute 2 / 20 / 40 | Touched heap and a trim each minute, minute 5 / 20 / 42 |
|---|---|---|
| glibc arenas, resident | 197 / 306 / 326 | 183 / 202 / 214 |
| Java heap, resident | 1,406 / 1,414 / 1,560 | 2,848 / 2,848 / 2,856 |
| Code cache, resident | 42 / 58 / 62 | 46 / 56 / 60 |
| Direct buffers, within the arenas | 70 / 82 / 74 | 58 / 82 / 74 |
| Metaspace, used | 86 / 88 / 89 | 87 / 88 / 89 |

We found no leak. Two high-water marks rise:

- glibc keeps the largest working memory that a compiler thread has had. Each failover recompiles code and added up to
  80 MiB, while the JVM's own count of allocated bytes hardly moved. `-XX:TrimNativeHeapInterval` returns it. A trim took 2 to 305 ms
  on overloaded cores and locks one arena at a time, so it runs only every five minutes.
- Old garbage touches new heap regions until the first marking cycle, after about 35 minutes. This is bounded by the committed
  heap. A node with four cores now touches nine tenths of that at start-up (journal/design/garbage-collection.md).

The guess that compiled code of detached groups accumulates was wrong. Marking cycles unload it.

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

The costs: near the limit, forced collections of 200 to 300 ms came about once a second. journal/design/heap-budget.md extends this
to the other kinds of state.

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
