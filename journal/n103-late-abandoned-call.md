# N103: A timed-out call applied after its repeat

- **Found by:** a tester (a model).
- **Symptom:** A late `replaceGroup` reverted newer code, and a late `detachGroup` discarded a new group.
- **Cause:** The repeat had another session, so the mailbox did not know that the delayed request was superseded.
- **Fix:** A client remembers the unanswered requests of calls that timed out or were cancelled. Before its next change of that mailbox, it
  supersedes each with an empty request of the same session.
- **Test:** `AbandonedCallTest`.
- **Cost:** One more round trip for the first change after such a call.
- **Not built:** Reusing the abandoned session would fail with concurrent calls. A version that each change must first read would also cover
  other clients, but would add a round trip to every change and make concurrent ones retry.
- **Still open:** A repeat from another process, a creation, and a controller of a site or the cluster are not fenced.
  `lateRequestCannotFollowTheCallsOfAnotherClient` is expected to fail.

## Regression: the change after an expired call had no effect

A tester (a model) found that after a call had expired at 12 minutes, the next `setParams` or delete of that mailbox returned normally and did nothing. The expired
call had returned its session to the pool, so the fence and the next request had the same id. A session with an abandoned request is no longer reused.
Test: `AbandonedCallTest.changeAfterAnExpiredCallApplies`.
