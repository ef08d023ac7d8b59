# K50: `sendMessage` can fail after a recreation

- **Found by:** an earlier check by a model.
- **Symptom:** `SENDER_EXPIRED` with the outcome `unknown`.
- **Cause:** The call uses the cached channel of the deleted mailbox. After a retransmission, nothing shows whether the first copy was saved
  before the deletion.
- **Fix:** None for a retransmission. The outcome is true: the client sees the same events if the frozen node saved the first copy just before the deletion, and a resend would then
  deliver it twice. A read before every send would only move the doubt to a deletion between the read and the send, and would make each send wait for the directory.
  An exact answer needs the last sequences of every deleted mailbox's channels, without a bound in time.
- **Failed attempt:** We ignored retransmissions when a refusal is judged. `reportsDoubtWhenAcknowledgementWasLost` then failed, and the test below still did, because its run is unanswered.
- **Test:** `SendChannelTest.reportsNoDoubtIfTheMailboxWasRecreatedBeforeARetransmittedSend`, which is expected to fail. No document promises what it asserts.

## Without a retransmission

`SenderTest.sendMessageAfterARecreationDoesNotShareTheRefusalOfAnEarlierCall` failed once with this error. That run has no trace, but the model cluster shows one cause.
Two runs were in flight. The refusal of the first led to the directory, whose answer overtook the refusal of the second, so the channel failed in doubt.
A client's channel now waits up to 1 s for those answers before it fails. `SendChannelTest.reportsNoDoubtIfTheDirectoryAnswersBeforeTheLastRefusal` fails without that wait.
