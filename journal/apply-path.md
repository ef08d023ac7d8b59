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
