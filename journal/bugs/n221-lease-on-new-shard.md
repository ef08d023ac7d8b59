# N221: a move to a new node took the lease from a live reader

- **Found by:** a tester (a model), on node processes.
- **Symptom:** A second reader got the message, and the holder got `LEASE_LOST`.
- **Cause:** A reader learned of new shards every 10 s, and a lease expires 4 s after its arrival.
- **Fix:** Each response names the newest shard to which a mailbox has left, and a departure to a newer one ends the held polls. A reader that does not know that shard refreshes its topology at once.
- **Limit:** If the source's leader fails within that round trip, or no node can supply the topology, the reader has no contact with the shard and loses the lease.
- **Test:** `ExclusiveSubscriptionTest.liveReaderKeepsItsLeaseOnANewShard`.
