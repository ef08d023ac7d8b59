# After a restore, the agent stopped promising for an idle device

- **Found by:** a tester (a model), on real processes.
- **How it showed:** Another sender's message waited for `maxLagMs`, although the agent ran.
- **Cause:** The agent took any other digest than its own for a device that had moved to another agent, and dropped the channel. The restored mailbox still awaited it.
- **Fix:** A mailbox that has some but fewer messages of the sender was restored, so the agent opens the channel again.
- **Test:** `RecoveryTest.idleDeviceStillGetsPromisesAfterARestore`.
- **Cost:** If the device moves and its mailbox is created again, both while its former agent is stopped, that agent takes the channel until the device's next message.
