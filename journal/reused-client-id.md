# Timers ignored an HTTP device that used its `clientId` again

- **Found by:** a tester (a model), in the code. The test reproduced it on node processes.
- **Symptom:** A device that polled again within 6 s of `DELETE /v1/clients` never got another query, so no timer waited for its buffered messages.
- **Cause:** A poll could overlap the close, so polls did not reopen a client that was still recorded. They also kept it recorded.
- **Fix:** Only the first poll after the close is ignored.
- **Test:** `ClientQueryTest.clientThatPollsAgainAfterItsCloseIsQueried`.
