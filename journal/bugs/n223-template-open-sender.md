# N223: a sender that was open during a delete discarded a message despite the template

- **Found by:** a tester (a model), on node processes.
- **Symptom:** The first message after the delete failed with `MAILBOX_NOT_FOUND`, and the second created the mailbox.
- **Cause:** Only the opening of a channel creates a mailbox, and a channel failed when its mailbox was gone.
- **Fix:** If the name is missing, a template matches, and no buffered message is in doubt, the channel opens again and keeps its messages. Over HTTP the error has `templateVersion`, on which Python does the same.
- **Limit:** The error remains where continuing could hide something: during the deletion, after another sender has created the successor, and for a channel with supplied times, a hand-over or a listener, which expects consecutive sequences.
- **Test:** `TemplateTest.openSenderContinuesInTheMailboxThatATemplateCreatesAgain`, and its counterpart in `test_cluster.py`.
