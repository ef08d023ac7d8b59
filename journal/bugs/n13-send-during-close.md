# N13: Python's `close` dropped concurrent sends

- **Found by:** a tester (a model).
- **Symptom:** A message was lost without an error in 3 of 10 rounds.
- **Cause:** `close` refused sends only after its flush.
- **Fix:** It refuses them first, including a send that waits for buffer space.
- **Test:** `test_send_during_close_is_refused` in `python/tests/test_failures.py`.
