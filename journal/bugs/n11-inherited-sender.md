# N11: An inherited Python sender dropped messages

- **Found by:** a tester (a model).
- **Symptom:** 0 of 100 messages were saved, with exit status 0.
- **Cause:** The sending threads do not survive a fork.
- **Fix:** The sender raises `INVALID_ARGUMENT` in another process. Two processes cannot share one numbering, so it cannot send there.
- **Test:** `test_inherited_sender_refuses_messages` in `python/tests/test_failures.py`.
