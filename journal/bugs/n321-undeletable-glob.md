# N321: an operator could not delete a glob once one mailbox refused it

- **Found by:** a tester (a model), on node processes.
- **Symptom:** `delete` needs a reader, and its opening threw `INVALID_ARGUMENT`.
- **Cause:** Each opening needed every present mailbox.
- **Fix:** See [N303](n303-exclusive-opening-needs-every-mailbox.md).
- **Test:** `ExclusiveSubscriptionTest.laterReaderOpensDespiteARefusingMailboxAndCanDeleteTheGlob`.
