# N75: Ctrl-C in Python's `flush` hid discarded messages

- **Found by:** a tester (a model).
- **Symptom:** The next `flush` and `close` succeeded, although 20 messages were discarded.
- **Cause:** `flush` forgot a failed channel and then waited for the others.
- **Fix:** It forgets failed channels only when it raises their error. An interrupted `close` also keeps its threads and its flush at exit.
- **Test:** `test_interrupted_flush_or_close_keeps_its_errors` in `python/tests/test_failures.py`.

## Remainder: `cannot release un-acquired lock`

A tester (a model) once got that `RuntimeError` in place of `KeyboardInterrupt`. `Condition.wait` is Python code, so a signal handler can raise between its release of the
lock and its `try`. The sender now acquires the lock again in that case. `test_interrupt_at_any_line_of_a_wait_stays_an_interrupt` raises at each line, and failed without the fix.
