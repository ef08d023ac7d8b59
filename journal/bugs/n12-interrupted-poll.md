# N12: An interrupted Python `poll` skipped a page

- **Found by:** a tester (a model).
- **Symptom:** 52,430 of 400,000 messages were never returned.
- **Cause:** The next poll used the prefetched page whatever its offset.
- **Fix:** A prefetch is used only at its own offset, and the position advances directly before the return.
- **Test:** `test_interrupted_poll_skips_nothing` in `python/tests/test_failures.py`.
