# N411: a former holder polled messages that another reader had acknowledged

- **Found by:** a tester (a model), on node processes.
- **Symptom:** After a partition, command 2 ran again after 3.
- **Cause:** A page that was fetched ahead was returned however old it was, and a renewal said nothing about it.
- **Fix:** A renewal returns the leader's receipt, which differs if the leader has lost the reader or one of its leases. The reader then drops its pages. It returns a page only within 3 s of the start of a request that has confirmed it. A node takes back the messages that it has kept for an HTTP reader whose renewals have stopped.
- **Limit:** The bound grows by the round trip time if two responses in a row are late, so that a congested link still delivers. Only the acknowledgement is fenced without a clock.
- **Test:** `ExclusiveSubscriptionTest.formerHolderDropsThePageThatItHasFetchedAhead`.
