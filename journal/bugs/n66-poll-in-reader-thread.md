# N66: Python's `poll` failed after the main thread had returned

- **Found by:** a tester (a model).
- **Symptom:** `RuntimeError` at the first page of 100 messages.
- **Cause:** The prefetch used an executor, which refuses tasks from then on.
- **Fix:** It uses a thread, and is skipped if none can start.
- **Test:** `test_reading_and_flushing_need_no_new_thread_at_exit` in `python/tests/test_failures.py`.
