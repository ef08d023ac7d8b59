# A Java poll whose `get` timed out lost its page

- **Found by:** a tester (a model), in the code. The test reproduced it on node processes.
- **Symptom:** In a loop of `poll(60_000).get(1, SECONDS)`, a page went to a future that nobody read again. The next acknowledgement then discarded it.
- **Cause:** A timeout of `get` does not end the call.
- **Fix:** The next poll cancels such a poll, or returns its page. Reading the future again, or adding a stage, keeps it.
- **Test:** `SubscriptionTest.pollWhoseGetTimedOutLeavesItsPageToTheNextPoll`.
- **Gap:** An interrupted `get` lost the page too, and now counts as a timeout (`pollWhoseGetWasInterruptedLeavesItsPageToTheNextPoll`).
- **Regression:** A tester (a model) added a stage before the `get`, and the page arrived twice. A poll with a stage is no longer replaced (`pageThatAStageHasReceivedIsNotReturnedAgain`).
- **Second regression:** Another tester (a model) passed the poll to another future's `thenCompose`, which creates no stage on it, and the page arrived twice again. The poll now also counts its
  dependents (`pollThatAnotherFutureAwaitsIsNotReplaced`). It does so only before the first `get` and after one has given up, because a waiting `get` is a dependent too.
  The first version lacked the former check, and a third tester (a model) got 3.5% of the pages twice when `get` timed out during the completion (`CallFutureTest`).
- **Third regression:** A `thenCompose` that reached the poll only after its completion left no dependent, so that page arrived twice.
- **Replacement:** No observation can tell whether a caller will look again. A `get` that gives up now completes the poll with an empty page, atomically with the delivery, so no
  page can reach an abandoned future (`PollFuture`). The tests of the regressions became `pollWhoseGetTimedOutGivesItsOtherReadersAnEmptyPage` and `timedOutGetsNeitherLoseNorRepeatAPage`.
  A wholly plain future would lose pages again.
- **Remainder:** A derived stage still got the page after its timeout. [N407](n407-abandoned-poll-stage.md) fixed that.
