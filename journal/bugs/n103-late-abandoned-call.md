# N103: A timed-out call applied after its repeat

- **Found by:** a tester (a model).
- **Symptom:** A late `replaceGroup` reverted newer code, and a late `detachGroup` discarded a new group.
- **Cause:** The repeat had another session, so the mailbox did not know that the delayed request was superseded.
- **Fix:** A client remembers the unanswered requests of calls that timed out or were cancelled. Before its next change of that mailbox, it
  supersedes each with an empty request of the same session.
- **Test:** `AbandonedCallTest`.
- **Cost:** One more round trip for the first change after such a call.
- **Not built:** Reusing the abandoned session would fail with concurrent calls.

## The repeat of another client

- **Fix:** A leader logs a client's change only with a ticket that it has issued, which holds a time. A ticket expires when a related change with a later one is logged, and the
  leader then answers with a new ticket. A waiting caller sends its change again, and an abandoned request gets no further. The tickets are not replicated: they
  also expire with the term, with a move, and after 10 minutes.
- **Tests:** `lateRequestCannotFollowTheCallsOfAnotherClient`, and its variant with a ticket. `RandomRequestTest` now also sends its changes with tickets.
- **Cost:** One more round trip for each change, which transmits its params twice.
- **First attempt:** Frequent changes or moves of a mailbox expired every ticket of a caller with a longer round trip. After an expiry, they now wait up to 2 s for that caller's repeat.
  Test: `DistantCallerTest`. A tester (a model) then starved such a caller with changes of other mailboxes, which shared 1,024 slots. Each mailbox now has its own entries.
- **Slow callers:** A caller whose repeat took over 2 s still starved behind continuous changes of the same mailbox. A ticket now shows whether it replaces an expired one. If that is late too,
  the others wait for twice the time that the caller took, and at most 30 s. Test: `changeWithASlowRepeatAppliesAmongFrequentChanges`.
  Extending the wait at the first expiry would have let each delayed request of an abandoned call block its mailbox. A bound is needed, because a slow caller cannot be told from one that has ended.
  A forced delete does not wait, because it would discard the change anyway (`forcedDeleteDoesNotWaitForASlowCallerThatHasEnded`). A move must wait, because it expires the ticket.
- **Not built:** A version of the mailbox would make all but one of any concurrent changes retry. A deadline in the request would not cover a call that was cancelled or killed.

## Creations

- **Symptom:** The delayed request of a timed-out creation brought back a mailbox that another client had since created and deleted.
- **Fix:** A creation needs a ticket of the directory's leader (`CreationTickets`). The leader refuses each name that was deleted after the ticket's issue, and a waiting caller repeats that creation.
  Refusing the whole request would have let frequent deletions of one name starve a batch of 1,000.
- **Test:** `LateCreationTest`, which has the former expected failure as its first case. `DelayedFrameTest` delays each frame of an attach and of `setParams`, and found no fault.
- **Cost:** One more round trip for each batch of creations, without a log entry.

### A delete that finds no mailbox

- **Found by:** a tester (a model), with a proxy that held the request.
- **Symptom:** The late creation applied after a delete with `allowEmpty`, which is the usual cleanup.
- **Cause:** Only the removal of a mailbox expired tickets. Such a delete just read the directory.
- **Fix:** A delete first fences its names and globs at the directory's leader, which expires their tickets. The leader answers once the reservations that it has already proposed are applied, so the delete sees those.
- **Starvation:** A loop of deletes would expire every ticket of a distant creator. A creation that was refused for this reason therefore asks for a lease on its name, for the duration of its last attempt plus 1 s, and at most 30 s.
  Fences of that name wait until the creation is proposed or the lease ends (`CreationLeases`).
- **Rejected:** A lease at each refusal needs no field in the request, but each late request of an abandoned call would block the next cleanup.
- **Tests:** In `LateCreationTest`, `lateCreationCannotFollowADeleteThatFindsNoMailbox` and the tests of races, evicted globs and leases.
- **Cost:** One more round trip, without a log entry, for a forced delete by name and for a name that does not exist. Globs need none. A creation that overlaps a matching delete takes two more round trips.
  A caller that ends during that repeat delays matching deletes until its lease ends.
- **Still open:** A tester (a model) found that a handler's delete effect sends no fence, so one that finds no mailbox does not stop the creation, as in 0.5.0.
  A fence before the effect's lookup was not attempted. `lateCreationCannotFollowADeleteEffectThatFindsNoMailbox` is expected to fail.

## Controllers of a site or the cluster, and `setRebalancing`

A tester (a model) found that the call after a timed-out one returned normally and never applied. Both had read the same version, so the catalog took the second for a late copy.
Each call now allocates a version in the catalog's log, and the highest wins. That costs one more entry. Test: `ControllerChangeTest.changeAfterATimedOutChangeApplies`.

## Regression: the change after an expired call had no effect

A tester (a model) found that after a call had expired at 12 minutes, the next `setParams` or delete of that mailbox returned normally and did nothing. The expired
call had returned its session to the pool, so the fence and the next request had the same id. A session with an abandoned request is no longer reused.
Test: `AbandonedCallTest.changeAfterAnExpiredCallApplies`.
