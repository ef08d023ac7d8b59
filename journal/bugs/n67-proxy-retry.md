# N67: The retry of a proxy fenced a Python sender

- **Found by:** a tester (a model).
- **Symptom:** The only sender of its name got `SENDER_FENCED` and discarded its buffer.
- **Cause:** Python took an `ignoredCount` that its own retries did not explain for another client.
- **Fix:** A repeat gets a plain 200 ([N3](n3-false-ignored-count.md)), and the client no longer guesses.
- **Test:** `test_request_that_a_proxy_repeats_succeeds` in `python/tests/test_failures.py`.
