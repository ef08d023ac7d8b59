# K50: `sendMessage` can fail after a recreation

- **Found by:** an earlier check by a model.
- **Symptom:** `SENDER_EXPIRED` with the outcome `unknown`.
- **Cause:** The call uses the cached channel of the deleted mailbox. After a retransmission, nothing shows whether the first copy was saved
  before the deletion.
- **Fix:** Not attempted. It needs a read before every send, or a record of each deletion with its time.
- **Test:** `SendChannelTest.reportsNoDoubtIfTheMailboxWasRecreatedBeforeARetransmittedSend`, which is expected to fail.
