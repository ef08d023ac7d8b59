# N16: Python's `get_last_sequence` was stale

- **Found by:** a tester (a model).
- **Symptom:** It returned 4 for a recreated mailbox, so a resume sent nothing.
- **Cause:** It returned the cached sequence of an open channel.
- **Fix:** It opens an idle channel again, which is idempotent. A channel with buffered messages fails by itself if its mailbox is gone.
- **Test:** `test_last_sequence_is_read_from_the_mailbox_each_time` in `python/tests/test_failures.py`.
- **Cost:** One request for each call.
