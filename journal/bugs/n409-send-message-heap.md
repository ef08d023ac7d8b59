# N409: `sendMessage` exhausted the client's heap in an outage

- **Found by:** a tester (a model), on node processes.
- **Symptom:** `OutOfMemoryError` instead of `UNAVAILABLE`, after 370,000 small calls, or after 5 s of large calls that timed out.
- **Cause:** The bound counted only bodies, although a call takes about 700 bytes. It also stopped counting an ended call whose message was still buffered.
- **Fix:** Each call counts with its overhead, from the calling thread on, and until its message leaves the buffer.
- **Tests:** `ClientOutageTest.smallCallsCountWithTheirOverhead` and `bufferedMessagesOfEndedCallsCountUntilTheyAreReleased`.
- **Cost:** Fewer small calls can be open at once: about 24,000 with a heap of 256 MiB, and at most 380,000.
