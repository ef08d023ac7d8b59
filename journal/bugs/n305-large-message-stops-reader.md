# N305: one large message stopped a Python reader for all mailboxes

- **Found by:** a tester (a model), on node processes.
- **Symptom:** Every `poll` raised `LIMIT_EXCEEDED` without a mailbox's name, even after that mailbox was deleted.
- **Cause:** The node kept the message at the head of the reader's queue.
- **Fix:** The error names the mailbox. The node drops that mailbox's messages from the queue, and the reader's requests exclude it for 30 s, so its lease can pass to a script. The reader then continues at that message, and reports it again if it is still there.
- **Test:** `LargeResponseTest.oversizedMessageStopsNeitherTheOtherMailboxesOfAReaderNorANodeWithSinks`, and `ExclusiveSubscriptionTest.skippedMailboxPassesToAnotherReaderOrContinuesWithoutAGap`.
