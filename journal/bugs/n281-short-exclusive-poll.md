# N281: a short exclusive poll returned `[]` although a message waited

- **Found by:** a tester (a model), on node processes.
- **Symptom:** `poll({timeoutMs: 0})` missed the message in 18 of 20 trials.
- **Cause:** The poll expired before its requests were answered.
- **Fix:** A poll below 1 s then probes each shard, which answers with its last receipt once it has confirmed its leadership and sent its pages. The poll waits up to 1 s for that, and skips shards that have been silent for 3 s.
- **Rejected:** Replacing the held request by one without a hold. That cancels a download, and a loop of short polls would repeat large pages.
- **Cost:** One request to each shard for each short poll that finds nothing.
- **Test:** `ExclusiveSubscriptionTest.pollWithoutATimeoutReturnsEachAcceptedMessage`.
