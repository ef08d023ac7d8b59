# N412: a cancelled `sendMessage` was still transmitted

- **Found by:** a tester (a model), on node processes.
- **Symptom:** A call that was made and cancelled while all nodes were down was delivered after their restart, if another call to its mailbox was open.
- **Cause:** The calls share a channel, which was closed only when the last one ended.
- **Fix:** Before its next transmission the channel removes the messages of ended calls and renumbers the later ones. The blocked time before a removed message passes to the next.
- **Limit:** A message that the mailbox may have saved keeps its sequence, and is retried with the later ones. Giving its sequence to another message could lose that one as a repeat.
- **Tests:** `ClientOutageTest.cancelledCallIsNotTransmitted`. `cancelledCallThatWasTransmittedKeepsItsSequence` guards the limit.
- **Cost:** 8 bytes for each channel, and one flag test for each of its turns.
