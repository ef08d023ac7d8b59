# N10: Forked Python workers shared a connection

- **Found by:** a tester (a model).
- **Symptom:** Readings reached the wrong mailbox, and reads returned another worker's briefcase.
- **Cause:** A child inherited the idle sockets of the pool.
- **Fix:** The pool has a lock for each process id, and drops inherited connections at its first use in a child. A subscription ignores an
  inherited prefetch.
- **Test:** `test_forked_process_opens_its_own_connection` in `python/tests/test_failures.py`.

## Regression: an interrupt left the connection lock held

A tester (a model) interrupted `poll`, and a flush in the exception handler timed out. The fork check had wrapped the lock in a generator, which an
interrupt inside `contextlib` left suspended. Callers now use the plain lock. Test: `test_interrupt_at_any_call_releases_the_connection_lock`.
