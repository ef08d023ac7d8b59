# K129: `deleteMailbox` right after a send threw `UNREAD_MESSAGES` despite a healthy sink

- **Found by:** a tester (a model), on node processes.
- **Symptom:** A script had to poll the backlog itself before it could delete.
- **Cause:** Only the deletion of several mailboxes waited for subscribers, in the check before its first stage.
- **Fix:** The deletion of one mailbox does the same after its first refusal, and then tries again.
- **Cost:** The refusal for a message that nobody reads takes 2 s.
- **Test:** `SinkTest.deletionWaitsForASinkThatMakesProgress`.
