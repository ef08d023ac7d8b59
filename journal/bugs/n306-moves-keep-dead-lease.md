# N306: moves kept the lease of a dead reader

- **Found by:** a tester (a model), on node processes.
- **Symptom:** With a move every 3 s, a second reader got nothing for 45 s.
- **Cause:** A lease expired 4 s after the last read, and each arrival counted as one.
- **Fix:** A reader polls every shard, so each leader now also times the silence of the reader itself. That outlasts the departure of a mailbox, and applies to one that arrives.
- **Rejected:** Carrying the age in each move, which needs a stored field for the same result.
- **Test:** `ExclusiveSubscriptionTest.movesDoNotRenewTheLeaseOfAKilledReader`.
