# Where retained messages live

## Problem

At 2,000,000 messages/s each replica retains about 260 MB for each second of commit delay. On the heap, that data
survives young collections and is copied in their pauses. A suspended group can also retain many times the heap.

## Options

| Option | For | Against |
|---|---|---|
| References into batches on the heap | No copy | Copied by the collector; needs a second mechanism for large backlogs |
| References into log segments, pinned by snapshots | No copy; snapshots omit messages | Segments of many shards are pinned by one slow mailbox; snapshot transfer, moves and compaction must all understand the store |
| A copy in pages outside the heap, in files above a budget | One mechanism for every backlog size; the log store stays independent | One copy per replica; snapshots contain the backlog |

Only the third was built; the first two were rejected on the reasons above, without measurement. Snapshots are triggered in
proportion to the previous snapshot's size, so rewriting the backlog costs a constant factor.

A page is freed with its last record. One slow mailbox among fast ones would hold every page that it touched, so a sweep
copies records out of old pages that are less than a third full.
