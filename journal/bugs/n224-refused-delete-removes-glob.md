# N224: a refused `delete()` had removed the glob

- **Found by:** a tester (a model), on node processes.
- **Symptom:** A device script's call threw `UNAUTHORIZED` with `notApplied`, and later mailboxes lacked the subscription.
- **Cause:** The call changed the directory first, and only then listed names, which a device may not do.
- **Fix:** It tries the listing first. If it has removed an entry, a later refusal by a mailbox has the outcome `unknown`.
- **Test:** `GlobSubscriptionTest.refusedDeletionLeavesTheGlob`.
