# Each PUBACK timeout of a device raised a false alarm

- **Found by:** a tester (a model), on real processes.
- **How it showed:** Without a spool, a stop of all nodes for 20 s gave two or three unmarked alarms.
- **Cause:** To the client, a message during a wait shows that its thread was not waiting. The device had waited, and given up.
- **Fix:** The agent confirms the wait at the device's next connection or publication, unless the device has kept its period. See [the agent's time](../design/agent-time.md).
- **Test:** `WatchdogTest.timeoutOfAPublicationIsNoSilence` and `BlockTrackerTest`.
- **Cost:** A device that dies while it awaits a PUBACK has its alarm only after the reply.
