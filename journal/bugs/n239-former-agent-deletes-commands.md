# A session that expired at a former agent deleted the commands at the new one

- **Found by:** a tester (a model), on real processes.
- **How it showed:** A device that had moved to another agent lost two acknowledged commands.
- **Cause:** Both agents use the durable subscription `CLIENT_ID:TOPIC`, and the former one deleted it by name.
- **Fix:** A subscription records the agent that has opened it last, and another agent's deletion keeps it. An agent cancels a pending opening when its device disconnects, so that the end of its outage does not take the subscription back. Rejected: a name per agent, which loses the commands during the device's move; and counting holders, with which one dead agent would keep a backlog forever.
- **Test:** `SubscribeTest.endOfASessionAtAFormerAgentKeepsTheCommandsOfTheNewOne`.
- **Cost:** Format 5: `holderId` in `Subscription`, `OpenSubscription` and `DeleteSubscription`. It is 0 in earlier logs, which replay as before.
