# N75: Ctrl-C in Python's `flush` hid discarded messages

- **Found by:** a tester (a model).
- **Symptom:** The next `flush` and `close` succeeded, although 20 messages were discarded.
- **Cause:** `flush` forgot a failed channel and then waited for the others.
- **Fix:** It forgets failed channels only when it raises their error. An interrupted `close` also keeps its threads and its flush at exit.
- **Test:** `test_interrupted_flush_or_close_keeps_its_errors` in `python/tests/test_failures.py`.
