# Timers ignored an HTTP device that used its `clientId` again

- **Found by:** a tester (a model), in the code. The test reproduced it on node processes.
- **Symptom:** A device that polled again within 6 s of `DELETE /v1/clients` never got another query, so no timer waited for its buffered messages.
- **Cause:** A poll could overlap the close, so polls did not reopen a client that was still recorded. They also kept it recorded.
- **Fix:** The first poll after a close gets queries, and timers await its answer for 2 s. If none comes, the client counts as closed, without an uncertainty. A second poll reopens it.
- **Incomplete at first:** The first poll was ignored, so timers did not wait during its hold of 1 s.
- **Cost:** A poll that only overlaps the close delays the timers of the client's open channels by up to 2 s, once.
- **Tests:** `ClientQueryTest.clientThatPollsAgainAfterItsCloseIsQueried`, `ReusedClientIdTest`.
- **Still open:** A tester (a model) showed that a mailbox which had an expiration during the close does not ask the client again until the channel's next message, as in 0.5.0.
  Polls reach the client's shard, and not the mailbox. No fix was tried: each timer would have to ask for every closed client of a named sender.
  `clientIsQueriedAgainAfterAnExpirationDuringItsClose` is expected to fail.
