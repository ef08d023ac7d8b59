# A slowly read `tail` stopped a mailbox's senders

- **Found by:** a tester (a model).
- **Symptom:** With `tail` read at 64 KB/s, sends got `BACKLOG_FULL`, and `describeMailbox` showed no reader.
- **Cause:** A tail retains messages like a subscription, each acknowledgement renews it, and descriptions omitted it.
- **Fix:** An append that finds the backlog full ends the tails that alone retain its oldest events, if they are 5 s behind. Descriptions list such tails.
- **Test:** `SubscriptionTest.tailThatFillsTheBacklogEndsInsteadOfBlockingSenders`.
- **Cost:** Such a tail fails, where it used to throttle the senders. Without the 5 s, a burst into a small backlog would also end a fast tail.
- **Limit:** A refusal for a shortage of heap does not end a tail, but the description names it.
- **Still open:** A tail that fills the backlog within 5 s gives senders the retryable `BACKLOG_FULL` for the rest of that time, and is not listed yet. The tester's
  script fills 32 MiB that fast with `sendMessage`, and so still fails. `SlowTailTest.tailThatFillsTheBacklogWithinSecondsCausesNoRefusal` shows the refusals (N113),
  and is expected to fail.
