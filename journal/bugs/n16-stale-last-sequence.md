# N16: Python's `get_last_sequence` was stale

- **Found by:** a tester (a model).
- **Symptom:** It returned 4 for a recreated mailbox, so a resume sent nothing.
- **Cause:** It returned the cached sequence of an open channel.
- **Fix:** It opens an idle channel again, which is idempotent. A channel with buffered messages fails by itself if its mailbox is gone.
- **Test:** `test_last_sequence_is_read_from_the_mailbox_each_time` in `python/tests/test_failures.py`.
- **Cost:** One request for each call.

## Regression: the call stopped channels in a cut-off site

A tester (a model) found that the repeated open needed the directory, and that later sends waited for it. The open now passes the current handle
and location. The node asks the mailbox directly, and needs the directory only if that channel is gone.
Test: `UnreachableDirectoryTest.openWithTheCurrentHandleReturnsTheLastSequence`.
