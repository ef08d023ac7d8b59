# N68: One Python body discarded other mailboxes' messages

- **Found by:** a tester (a model).
- **Symptom:** An integer of 4,096 bits failed 20 other mailboxes.
- **Cause:** The node's parser refused the whole request, and each of its channels got that error.
- **Fix:** Long integers travel as `$bigint`. A request that is refused for its content is split until only the channel at fault fails.
- **Test:** `test_unparsable_body_fails_only_its_mailbox` in `python/tests/test_failures.py`.
- **Cost:** One more scan of each body above 1,000 bytes.
