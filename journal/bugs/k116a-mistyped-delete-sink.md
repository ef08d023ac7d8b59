# K116a: `deleteSink` succeeded for a mistyped name or glob

- **Found by:** a tester (a model), on node processes.
- **Symptom:** The sink kept running.
- **Cause:** Deleting a missing subscription is a success, and the call could not tell the two apart.
- **Fix:** A mailbox reports that it had no such sink, and the directory whether it has an entry. With neither, the call throws `NO_MATCH`, unless `allowEmpty` is set.
- **Test:** `GlobSubscriptionTest.deletionOfAMistypedSinkFails`.
