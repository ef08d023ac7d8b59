# A replay of large messages halted each leader

**Found by** a tester, which was a model. 300 mailboxes each had 300 readings and one log of 4 MB. A replay from the last reading ended the leader with `OutOfMemoryError`, and then its successors.

**Cause.** A window was estimated from the mean event size of its span, 26 KB instead of 4 MB. Cohorts were filled by these estimates, and nothing bounded the actual size of a scan.

**Fix.**

- A scan has a limit of actual bytes, twice its estimate. At that limit it ends, and names its unfinished ranges as *deferred*, so that they do not pass for lost ones.
  A deferred window doubles its estimate, so cohorts shrink until they fit. Retrying with the same estimate could have looped: two windows that each span two shards can use up each other's scans.
- A loaded window counts with its actual size.
- The scans of all shards of a node, read-ahead and those for other shards included, reserve their limit plus one message in the heap account. They wait above a 16th of the heap, but one always runs.

**The same mistake elsewhere.** Each suspended replay or shadow kept its failing message in the heap, so faulty code could do the same with one large message per mailbox. A message above its mailbox's
share of 8 MiB per shard is now kept without its body, unless the leader finds the heap under a quarter full. A dead letter that `resumeGroup` with `skip` makes of it has no message; `readMessages` has it.

**Test.** `ReplayMemoryTest`.

**Cost.** On a heap too small for two scans, each waits about 5 ms for its turn. Not measured at full size.
