# A deleted mailbox stalled another mailbox of the device for 60 s

- **Found by:** a tester (a model), on real processes.
- **How it showed:** A first publication waited 62 s on a healthy cluster.
- **Cause:** The agent closed the shared sender, as in [N237](n237-deletion-repeats-messages.md). Closing a sender cancelled a channel that was opening, but did not end the `openChannels` call that awaited it.
- **Fix:** Beside the fix of N237, a sender's close now fails such calls with `CANCELLED`.
- **Test:** `RecoveryTest.closingASenderEndsItsPendingOpening`.
- **Cost:** None measured.
