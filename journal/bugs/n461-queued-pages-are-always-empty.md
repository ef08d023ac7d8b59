# N461: a Java reader that queued its pages got only empty lists

- **Found by:** a tester (a model), on node processes. It was a regression of [N407](n407-abandoned-poll-stage.md).
- **Symptom:** A worker that read each page 150 ms after `poll(200)` got none of 5 messages in 25 s. Nothing was lost.
- **Cause:** The next poll revoked each page before the worker read it, and returned the messages in a page with the same timeout.
- **Fix:** An access to a revoked page shows that the program reads late. `PageHandoff` then waits 1 s plus twice that delay for each receipt, whatever the poll's timeout, until a page is read before the next poll starts.
- **Rejected:** Doubling the timeout with each revocation, which would also delay a program that abandons many polls.
- **Test:** `AbandonedPollTest.pagesThatAreReadOnlyAfterTheNextPollStillDeliver`.
- **Cost:** One more small object for each poll. Such a reader gets some empty lists first, and never has more than one unread page with messages.
