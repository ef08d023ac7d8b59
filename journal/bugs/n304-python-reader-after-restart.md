# N304: one refusing mailbox stopped a Python reader after its node restarted

- **Found by:** a tester (a model), on node processes.
- **Symptom:** Every `poll` raised `VETOED`, and nothing was read.
- **Cause:** The client opens its reader again on another node, and that opening failed as a whole.
- **Fix:** See [N303](n303-exclusive-opening-needs-every-mailbox.md). The new reader reports the mailbox once, and continues.
- **Test:** `ExclusiveSubscriptionTest.laterReaderOpensDespiteARefusingMailboxAndCanDeleteTheGlob`.
