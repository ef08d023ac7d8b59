# N4: One subscription delete applied twice

- **Found by:** a tester (a model).
- **Symptom:** After a pause of 3 s, the reopened subscription lost 50 of 50 messages.
- **Cause:** Each HTTP attempt got a random request id, and a resumed node ran the abandoned one.
- **Fix:** `SubscriptionChange` fixes the mailbox id and takes a sequence from the directory. It continues only if the connection is still
  open, so the later requests of that client get higher sequences, after which the mailbox refuses this one. A proxy can hide a close, so a
  client may also identify its request, as Python does. An acknowledgement without `mailboxId` checks the connection too, because it could
  reach a recreated mailbox.
- **Test:** `RepeatedRequestTest.deleteThatWasAbandonedInAPausedNodeHasNoEffect`, and `test_late_copies_do_not_change_a_subscription` in
  `python/tests/test_failures.py`.
- **Cost:** One or two more round trips for each open and delete, and one for an acknowledgement without `mailboxId`.
- **Limit:** A copy without `sessionId` that arrives late on an open connection is the same as a new request.
