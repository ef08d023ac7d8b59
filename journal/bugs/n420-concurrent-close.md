# N420: one of two concurrent `close` calls threw

- **Found by:** a tester (a model), on node processes.
- **Symptom:** "the client is closed" in over 40 of 50 trials, although nothing was lost.
- **Cause:** Each thread ran all steps, and the first to finish aborted those of the other.
- **Fix:** The first call closes the client. Concurrent ones wait for its outcome.
- **Test:** `ClientOutageTest.concurrentClosesBothSucceed`.
- **Cost:** None.
