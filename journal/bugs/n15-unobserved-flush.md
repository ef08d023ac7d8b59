# N15: `flush` and `close` succeeded after messages were discarded

A tester (a model) found that after `flush().get(2, SECONDS)` had timed out, a later failure discarded 983 of 2,000 messages, and
every later call succeeded.

**Cause.** A failure counted as reported when it failed a future, even one that nobody read again.

**Fix.** `ObservedFuture` counts it only when `join` or `get` throws it or a callback receives it, also on a derived stage.
`PostriderClient.close` also throws the unobserved failure of a sender's `close`. After `allOf`, a failure is thrown once more.

**Rejected.** Cancelling the flush when `get` times out, because callers may wait again. Keeping every failure for ever, because a
sender must be usable after it has reported one.

**Failed attempt.** The first fix counted any dependent stage. A second tester (a model) showed that `thenRun(...).get(timeout)`
still hid the failure, and that `completeOnTimeout` now did.

**Test.** `SenderTest.failureThatNoCallerHasSeenIsReportedAgain`. It failed without the fix, as did the reproduction on node
processes; both pass with it.

**Remainder.** A third tester (a model) hid the failure with `flush().thenRun(...).orTimeout(...).exceptionally(...)`, whose handler gets only the timeout.
Registering a handler had counted as a report. Now only a handler that receives that very failure does.
Test: `SenderTest.handlerThatReceivesOnlyATimeoutIsNoReport`.

**Regression.** A fourth tester (a model) received the failure with `handleAsync`, and every later flush threw it again. Only three of the twelve methods that
receive a failure counted; now all do. Test: `FailureObservationTest`.

**Second regression.** The same happened after `other.thenCompose(_ -> sender.flush()).join()`, which 0.5.0 counted, and after `minimalCompletionStage`. A future that
adopts a stage calls its `toCompletableFuture`, which now counts as a reader. The client cannot see that outer future, so a `get` that times out on it hid a later failure, until [N417](n417-composed-flush.md).

**Rejected: plain futures.** A failure that counts as reported when it fails any future brings back the first bug and both of its remainders. A script would also hide
the failure of a `close` after Ctrl-C, because it cancels a derived stage. Tracking only the callers who stop waiting took 156 lines instead of 234, and lost the report of a future that nobody reads.
