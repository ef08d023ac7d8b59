# Deleting two mailboxes of one device repeated QoS 2 messages

- **Found by:** a tester (a model), on real processes.
- **How it showed:** With a round trip of 80 ms, the old and the new mailbox both handled a few messages.
- **Cause:** Any failure of a channel closed the device's shared sender, so its other channels ignored the acknowledgements on their way. A mailbox that was deleted next could no longer say what it had saved.
- **Fix:** A deleted mailbox needs no fence, so the agent abandons only that channel (`Sender.abandonChannel`). Other failures still replace the sender: a late copy of a refused batch could otherwise be saved between the opening and the query of the sequence. If a deleted mailbox has left messages unanswered, the agent logs that they may be handled twice.
- **Test:** `RecoveryTest.deletionOfOneMailboxKeepsTheAcknowledgementsOfAnother`.
- **Cost:** None measured.
