# A device with two readings per cycle had no period until its third cycle

- **Found by:** a tester (a model), on real processes, in the first version of [the agent's blocked time](../design/agent-time.md).
- **How it showed:** A restart of the agent that lost one cycle of 30 s raised an unmarked alarm of a 45 s watchdog.
- **Cause:** The period was the second longest gap, which was the one within a pair.
- **Fix:** The longest gap counts while the messages after it span less than a quarter of it, unless it exceeds 10 minutes. A stored period also survives the first burst after a restart.
- **Test:** `BlockTrackerTest.secondBurstShowsThePeriod`.
- **Cost:** An interruption soon after a true silence gives the device that much more time to return.
