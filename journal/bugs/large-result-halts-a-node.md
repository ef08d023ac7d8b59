# Large results halted a node

`scenario/heap.test_results_of_any_size_halt_no_node` gives twenty groups a briefcase of 20 MiB each, on nodes with 256 MiB. A node halted with an
`OutOfMemoryError` in 3 of 34 runs at 2112a0a4, and in 1 of 24 at b97f9f94.

**Wrong guesses.** The stacks ended in `ResultReader.readChange`, so we suspected too few counted copies of a result, or a lack of contiguous space.
That method allocates pages of 4 KiB. The collector's log showed instead that the leader kept 160 to 229 MiB after the deletions, while its followers fell to 15 to 89.

**Causes.** We grouped the arrays of heap dumps by their shortest path from a root. Each of these was outside the node's account:

| Holder | Seen | Fix |
|---|---|---|
| `RateTracker` kept the ten hottest mailboxes for the rest of its 10 s window, also deleted ones | 160 MiB | It drops them. A mailbox or group that leaves the state also drops its briefcases and timers, whoever still refers to it. |
| The log's cache counted the fragments that it had left, which shared the array of the whole proposal | 20 MiB | The last part carries the charge of all. |
| Each replica collected the fragments of its next entry, also the proposer | 57 MiB | A replica counts them, and joins them from the log under the reservation that large results use. The proposer needs no join. |
| A snapshot refers to briefcases until it has written them | Only in the code | What a command deletes or replaces meanwhile stays charged, up to the size of the unwritten items. |

The third was found with a second load, after the other fixes: each of three nodes leads two groups that rewrite 20 MiB with every message. Two nodes halted within a minute.
With the fix it ran for 49 s, and the fullest heap had 233 of 254 MiB after a full collection. Both are single runs. A shorter form of it and the first scenario then passed 18 of 18 runs each, on three cores.

**Rejected.** Charging all that a snapshot has captured would count every busy mailbox twice, and refuse creations at half the level.

**What remains.** Unapplied entries may fill four times the cache's budget, of which the account has one. A suspended copy of a forced recovery is not emptied.

**Tests.** `HeapAccountTest`, `SegmentStoreTest.cacheRetainsNoPartOfAProposalThatExceedsItsBudget`, `LargeEntryTest`, and
`scenario/heap.test_large_results_of_all_leaders_at_once_halt_no_node`.
