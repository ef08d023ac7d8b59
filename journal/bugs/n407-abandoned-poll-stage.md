# N407: a page was lost when a stage of a Java poll timed out

- **Found by:** a tester (a model), on node processes.
- **Symptom:** After `poll(30_000).thenAccept(process).orTimeout(...)` had timed out, the next page reached nobody, and the following acknowledgement discarded it. N126 was the same after a `get` on a stage.
- **Cause:** A page counted as returned when it completed the future. [Four earlier fixes](abandoned-poll.md) guarded single methods, but the client cannot see the readers of `anyOf`, `allOf` or another future's `thenCompose`, nor a dropped future.
- **Fix:** The page proves its own receipt. Its first access confirms it (`PageReceipt`), and no page follows an unconfirmed one (`PageHandoff`). A later poll revokes it atomically, which empties the list for all of its holders, so nothing is lost, repeated or reordered.
- **Stages:** A function can read a page and pass its result to a stage that has timed out. So a timeout or cancellation of any derived stage revokes the page and ends the poll. If a function is reading it, the timeout waits for the synchronous stages, up to 5 s.
- **Rejected:** Revoking at once on the next poll: a program that queues pages for another thread would spin. Offering a revoked page to the oldest poll: a loop with `anyOf` leaves many abandoned ones, each of which would cost a second.
- **Limit:** A function that has read the page owns it. If the program then drops that function's result, as in `other.thenCompose(_ -> poll).thenApply(decode).get(timeout)`, the client cannot know.
- **Test:** `AbandonedPollTest`, with nine forms for plain and exclusive subscriptions.
- **Cost:** Four small objects for each poll. A poll that follows an unread page waits up to 1 s.
