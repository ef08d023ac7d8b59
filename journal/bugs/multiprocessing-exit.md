# A `multiprocessing` child did not flush its sender

- **Found by:** a tester (a model).
- **Symptom:** On Python 3.11, a child saved 0 of 100 messages and exited with 0, if a thread sent after the target had returned, or if the main module of a
  `forkserver` child had opened a sender.
- **Cause:** Before Python 3.13, a child runs its finalizers before it waits for its threads. A child of a fork server also looks like a main process while it
  imports the main module, but never runs `atexit` callbacks.
- **Fix:** The finalizer starts a thread that waits for the others and then flushes. A process without a parent also registers the finalizer once it becomes a child.
- **Test:** `test_multiprocessing_child_flushes_after_its_last_thread` in `python/tests/test_failures.py`.
- **Not built:** Joining the threads in the finalizer would hang on the idle workers of a `ThreadPoolExecutor`, which end only afterwards.
- **Limit:** `Pool.__exit__` kills its workers, so their tasks must flush.
