# K72: a test lost its bound of 200 ms for dead letters

A review by a model found that `FaultyGroupTest.deadLettersDoNotWaitForTheLog` no longer checks the time.

Over 100 seeds of the simulator, the last of 50 dead letters applied 17 to 100 ms after the last acknowledgement for 84 seeds, and after 177 to 224 ms for 16, of which 10 miss the bound. Waiting for the log would take 1,000 ms,
so the mechanism works. No document promises the bound.

**Cause.** The slow seeds are those in which the commit of the mailbox's other group, over 64 KiB, misses the entry of the messages. The simulator's tiny send window then needs several round trips for it, and the dead letters follow it in the log.
Without that group, the slowest of 100 seeds takes 93 ms.

**Wrong guesses.** Proposing large commits without a delay left the slowest seed at 223 ms, and a heap with a larger window for commits at 209 ms.

**Fix.** The product has no fault. `deadLettersApplyWithin200MsOfTheLastAcknowledgement` has the bound again, with the same workload, 100 seeds and the replication settings of production. The slowest takes 74 ms.
With the original settings the bound is still missed (`deadLettersApplyWithin200MsWithATinySendWindow`, an expected failure).
