# N419: a Python exclusive reader returned `[]` for 80 s while its node was cut off

- **Found by:** a tester (a model), on node processes.
- **Symptom:** The client reached the other nodes, which served the mailbox.
- **Cause:** The node's reader answered with empty pages until no shard had responded for 60 s.
- **Fix:** A reader that a node runs fails its polls after 8 s of silence, with a retryable error, so the client changes its node.
- **Incomplete at first:** The message still took 19 and 24 s, which fits an opening that waits its 20 s on the same node. The first attempt now has 4 s, and each further one twice that. Three runs then took 4.0 to 4.3 s. No test in the project covers this timeout.
- **Limit:** A node that still reaches some shards, as in a cut-off site, keeps its readers. It cannot tell that from the loss of the other sites, when changing nodes would only end leases.
- **Test:** `ExclusiveSubscriptionTest.isolatedReaderOfANodeFailsItsPollsEarly`.
