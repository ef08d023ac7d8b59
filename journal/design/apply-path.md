# The cost of applying the log

## Problem

The estimate for applying a message was 0.1 us per replica. The first profile of `campaign` at 1,000,000 messages/s showed
0.92 us in `AppendApplier` alone, 21% of a node's CPU and more than both JavaScript handlers together. The code did little
work: the time was a chain of cache and TLB misses (table, mailbox, channel, inbox, ring) for nearly every message, since
batches span many mailboxes. The reflective record codec took another 9%.

## Measurements

One thread applied batches of 500 messages and 100 commits to 200,000 mailboxes with log-uniform traffic. Two JVMs per
row, run alternately, three rounds each; ranges in ns. The machine was oversubscribed, so only the ratios carry over.

| Variant (cumulative) | Per message | Per commit | Commit encode and decode | Snapshot, per mailbox |
|---|---|---|---|---|
| First version | 590-813 | 740-1,127 | 265-574 | 4,389-7,751 |
| Transparent huge pages for the heap | 465-550 | 648-775 | 271-483 | 3,153-5,910 |
| `Prefetcher` (first two columns); composed method handles in `RecordCodec` (last two) | 189-245 | 340-415 | 113-142 | 2,911-3,806 |
| Compact object headers | 210-338 | 342-531 | 121-342 | 2,882-4,768 |

Compact headers gave no measurable speed. Huge pages matter more than expected because a TLB miss in a virtual machine
walks two page tables.

## Snapshots and lookups at full load

In `peer` at 2,500,000 messages/s, snapshots took 17% of a node's CPU time, and the disk got 1.16 GB/s. A snapshot holds the
messages of the last 2 s, whose runs are uncommitted, and one was due after four times its size in log. The directory
shards also took snapshots every few seconds, to free segments that the data shards still needed.

| Change | Share of a node's CPU time before | After, at 3,500,000 messages/s |
|---|---|---|
| Threshold 16 times the snapshot, with jitter; prefetching in the writer | 17% | Below the profile's 5% cut-off |
| Load each hash slot and mailbox header in a loop without branches on the key | 6.8% (83 ns per apply) | 6.7% (60 ns) |

Together with entry pacing and a larger young generation, messages per CPU second rose from 273,000 to 372,000 (one run
each). The threshold is now 12 times, because compression makes the same log bytes last longer.

A `commitAgeMs` of 5 s instead of 2 s gave 176,000 messages per CPU second in `campaign`, against 171,000 and 182,000.
Pages then grew old enough for every sweep to compact them, which stalled the loop for 10 to 30 ms. It stays at 2 s.

## Fewer and better overlapped misses

In `peer` at 3,100,000 messages/s, applying still took 30% of a node's CPU time and scheduling 14%. On these virtual machines
a dependent load from memory takes 320 to 340 ns, and an independent one 13 ns. The prefetching loops followed up to three
references each, and a lookup of three cache lines cost about 110 ns.

One thread ran four shards with three replicas each, their senders, and a worker that only produced results: 66,666 mailboxes
with the traffic of `peer`, in entries of 4 ms. The two variants of a pair ran at the same time, at a load average near
100, so only the ratios within a pair carry over. Figures are ns per message, from one profile each.

| Pair | Variant | Appends | Commits and outboxes | Scheduler | G1 refinement |
|---|---|---|---|---|---|
| 1 | Before | 1,008 | 379 | 717 | 240 |
| 1 | One reference per pass; prefetching for tasks, outboxes and releases; new lists instead of cleared ones | 830 | 295 | 418 | 30 |
| 2 | The same | 616 | 210 | 288 | 24 |
| 2 | Inbox and last channel inside the mailbox; live bytes of pages in one array | 523 | 144 | 213 | 16 |

The refinement column of pair 1 includes the senders' change in sender-batching.md.

- Reusing lists and task objects was slower than allocating them. With G1, storing a reference into an old object costs a
  memory fence, which waits for every pending cache miss of a store.
- Wrong guess: that references are the last fields of an object. JDK 25 puts them first if the superclass ends with
  references. The prefetch missed a mailbox's last line, which cost 6.7% in the second row of pair 2 and was fixed after it.
- In the whole system at 3,400,000 messages/s, these changes and the client's took the servers from 10.3 to 9.4 cores, and p99
  from 213 to 82 ms (one run each). That is less than the table suggests, because faster loops made smaller batches: disk
  requests rose from 13,000 to 19,100 a second. See entry-pacing.md.
- Huge pages for the message store gained nothing: storing and prefetching records took 4.6% without them and 5.6% with them.

Rejected on estimates: a table without a key array (1%), rings in a shared array (3%), and followers that apply a second's
messages sorted by mailbox (a longer failover).

Prefetching outbox entries and bypassing a route's queue showed no gain in chains of three sends at 150,000 messages/s: 14,300 to
15,500 messages per CPU second, against 13,700 to 16,200 for commit `802ce8f`, in three alternating runs.
