# The first send to a recovered mailbox became a dead letter

| | |
|---|---|
| Found by | A tester (a model), on real processes |
| Symptom | Long after a forced recovery of its destination, an intact mailbox's next send became a dead letter in doubt, and later sends overtook it. |
| Cause | The route learned only from that send that the destination had lost acknowledged messages, and assumed that the lost history might have accepted it too. |
| Fix | A forced recovery takes at least 12 s. Sends that were first transmitted within the last 6 s therefore go to the same mailbox again, on a new channel. |
| Test | `LostHistoryTest.sendsOfAnIntactMailboxReachADestinationThatLostEarlierOnes` |
| Cost | One clock reading for each send that finds its route idle |

Sends that waited through the outage stay in doubt, because the lost history may have handled them and delivered their effects.
