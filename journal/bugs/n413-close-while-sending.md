# N413: `close` did not return while other threads called `sendMessage`

- **Found by:** a tester (a model), on node processes.
- **Symptom:** With 48 sending threads on a slow link, `PostriderClient.close` had not returned after 70 s.
- **Cause:** It waited until no call was open, but accepted new ones.
- **Fix:** Calls after the start of `close` fail with `CANCELLED`.
- **Test:** `ClientOutageTest.closeRefusesLaterCallsAndAwaitsEarlierOnes`.
- **Cost:** None.
