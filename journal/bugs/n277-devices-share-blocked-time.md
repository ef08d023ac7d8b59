# Without a spool, all devices shared their blocked time

- **Found by:** a tester (a model), on real processes.
- **How it showed:** A stalled device hid the silence of another. A device whose replies waited behind one mailbox got a false alarm in its other mailbox.
- **Cause:** All devices sent from the agent's loop, which the client took for one producer.
- **Fix:** Each sender name has a producer of its own (`Sender.representDevice`). See [the agent's time](../design/agent-time.md).
- **Test:** `WatchdogTest`: `waitOfOneDeviceHidesNoSilenceOfAnother` and `waitForOneTopicIsNoSilenceOnAnother`.
- **Cost:** One small object for each device.
