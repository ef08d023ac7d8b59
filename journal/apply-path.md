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
