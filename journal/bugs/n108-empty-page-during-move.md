# N108: An HTTP poll of a moving mailbox was empty

- **Found by:** a tester (a model).
- **Symptom:** About 1 in 1,500 polls under packet loss had no message, although one was saved.
- **Cause:** After `waitMs`, the node took the answer to a separate `Locate` for an empty page. That could reach the new owner before the
  poll.
- **Fix:** The second request is a poll that does not wait, so only the mailbox can report an empty page.
- **Test:** `UnreachableDirectoryTest.delayedPollDoesNotGiveAnEmptyPage`.
