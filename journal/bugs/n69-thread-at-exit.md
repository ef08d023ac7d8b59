# N69: The flush at exit failed on Python 3.12.2

- **Found by:** a tester (a model).
- **Symptom:** One message followed by the exit was not saved.
- **Cause:** The reporter's thread started with the first channel, and that version starts none at exit.
- **Fix:** It starts with the sender.
- **Test:** `test_reading_and_flushing_need_no_new_thread_at_exit` in `python/tests/test_failures.py`. The original case also failed before
  and passed after on 3.12.2.
