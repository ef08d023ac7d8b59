# K26: A late open without a generation fences its retry

- **Found by:** an earlier check by a model.
- **Symptom:** The retry's handle gets `SENDER_FENCED`. No confirmed message is lost.
- **Cause:** If a proxy or a partition hides the close of the first attempt, that attempt has the same bytes and timing as the open of a
  rebooted device, which must fence.
- **Fix:** None is possible. An open with a generation is idempotent, and Python uses that.
- **Test:** `RepeatedRequestTest.lateOpenWithoutAGenerationDoesNotFenceItsRetry`, which is expected to fail.
