# N460: the reader that a Python client had abandoned took new leases

- **Found by:** a tester (a model), on node processes. It was a regression of [N419](n419-python-reader-on-isolated-node.md).
- **Symptom:** After a partition of 20 s, half of the mailboxes delivered nothing for 19 s.
- **Cause:** The client had changed its node, but the old node's reader stayed active for 30 s after its last poll.
- **Fix:** A node's reader stops its requests when it fails a poll for silence. The next poll resumes them and keeps the measured silence, so that the client's retry fails too.
- **Rejected:** A `DELETE` from Python, which would delay the change of nodes and help no other HTTP client.
- **Limit:** The inactive reader counts against the node's limit of readers until it expires.
- **Test:** `ExclusiveSubscriptionTest.readerOfANodeIsInactiveBetweenAPollThatFailedForSilenceAndTheNext`.
