# A bulk move of large mailboxes halted the replicas

Found by a tester (a model): moving 7 mailboxes with 60 MB briefcases halted two of three nodes with 768 MiB heaps.

**Cause.** All moves passed the destination's check at once, before any had copied a byte. A node with replicas of both shards then held every mailbox twice.

**Fix.** A source node starts the move of a mailbox above 64 KiB only while its running ones hold at most a 32nd of the heap. The others stay `queued`.
The destination refuses chunks during a shortage until the mailbox has departed, which covers many sources with one destination.

**Tests.** `HeapLimitsTest.largeMailboxesOfABulkMoveAreCopiedOneAtATime` and `shortageThatBeginsDuringTheCopyAbortsTheMove`.

**Cost.** Large moves run one after another. One whose destination is silent delays the next by up to 15 s.

**Regression.** A tester (a model) found that a 20 MB mailbox whose move waited for a handler used the whole quota of a 512 MiB heap, and delayed a 100 KB move by 119 s.
A mailbox that exceeds the quota by itself is now counted separately (`MoveQuotaTest`), which admits up to another 32nd of the heap.

That left moves of the same size blocked. Only releasing the quota during the wait would leave the copies unbounded. A move that has waited 1 to 3 s for a handler or a timer
therefore discards the destination's copy, with an empty first chunk of a new stream, and then releases its part. When the wait ends, it goes to the head of the queue and copies again.
A move whose reservation has no answer after 2 s also releases its part. `MoveQuotaTest` shows both, and a failover of either side.
The cost is a second copy, during which the mailbox's slow groups stay stopped. Waiting for the handlers before the copy would not have covered a run that starts during it.

**A queued move never counts as stalled.** That lead is no bug now: each move ahead of it copies, releases its part, or is aborted and reported after 15 s without progress.
