# N72: A failed Python channel took the sequences of its successor

- **Found by:** a tester (a model).
- **Symptom:** `flush` confirmed three messages in whose place the mailbox had discarded ones.
- **Cause:** The successor opened with the same generation and got the same channel, so a request that a paused node still held was valid.
- **Fix:** The successor passes `replacedChannelId`, and the mailbox replaces that channel once. A new generation would also have let a
  fenced instance take its name back.
- **Test:** `test_late_request_of_a_failed_channel_saves_nothing` in `python/tests/test_failures.py`.
