# N417: a composed `flush` that timed out hid discarded messages

- **Found by:** a tester (a model), on node processes.
- **Symptom:** After `other.thenCompose(_ -> sender.flush()).orTimeout(...)` had timed out, 19 of 30 messages were discarded, and later calls succeeded. It is the remainder of [N15](n15-unobserved-flush.md).
- **Cause:** Adoption by another future counted as a report, although the client cannot see whether anybody reads that future.
- **Fix:** That guess is deleted. As [a page](n407-abandoned-poll-stage.md) does, the exception proves its own receipt: reading its code or outcome counts. Its message does not, because `CompletableFuture` reads that to wrap it. After a timeout or cancellation of a stage only `join` and `get` count, since a handler's result may be dropped.
- **Test:** `ClientOutageTest.failureAfterATimeoutIsThrownByTheNextFlush`.
- **Cost:** A program that gets the failure only through another future, and does not read its code, gets it again from the next call.
