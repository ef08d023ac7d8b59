# N220: a Python reader that kept acknowledging lost its lease after 34 s

- **Found by:** a tester (a model), on node processes.
- **Symptom:** Two workers processed the last 12 of 45 messages.
- **Cause:** HTTP acknowledgements go to any node, and so bypassed the reader whose calls keep its renewals running.
- **Fix:** The leader sees each acknowledgement, and tells the holder in its next response. That counts as a call, and also keeps the node from closing the reader.
- **Rejected:** Sending acknowledgements to the reader's node, which existing HTTP clients do not do.
- **Test:** `ExclusiveSubscriptionTest.acknowledgementsThroughAnotherClientKeepTheLease`.
