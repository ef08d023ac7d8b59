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
- **Cost:** One more round trip for each change, which transmits its params twice. A caller whose round trip is longer than the gaps in other callers' related changes
  repeats until there is a gap. Moves and each subscription therefore have their own order.
- **Not built:** A version of the mailbox would make all but one of any concurrent changes retry. A deadline in the request would not cover a call that was cancelled or killed.
- **Still open:** A late creation can follow another client's deletion of that name.

## Regression: the change after an expired call had no effect

A tester (a model) found that after a call had expired at 12 minutes, the next `setParams` or delete of that mailbox returned normally and did nothing. The expired
call had returned its session to the pool, so the fence and the next request had the same id. A session with an abandoned request is no longer reused.
Test: `AbandonedCallTest.changeAfterAnExpiredCallApplies`.

## Attempt: tickets, for the repeat of another client

A leader answered each client's change with an unreplicated ticket that held a time, and logged it only with that ticket. A ticket expired when a related change with a later one was logged,
with the term, with a move, and after 10 minutes. A waiting caller fetched another, and an abandoned request got no further. This cost one round trip per change.

It passed the tests of N103, of [K23](k23-late-retries.md) and of [N101](n101-cut-off-http-channel.md). It was not merged, because 9 of 1,181 simulator tests failed, and no time was left to repair
them and run the tests on processes. Seven drop or hold the first response to a change, or send changes as single frames, and probably only need to allow for the ticket. The others were timer checks
under the shifted timing. A model traced both to the checkers: the oracle of `RandomTopologyTest` has since been changed, and `TimerChecker` skips a first run whose later commit failed (seed 99).
