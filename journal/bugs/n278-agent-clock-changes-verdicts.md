# A spooling agent's wall clock caused missed and false alarms

- **Found by:** a tester (a model), on real processes.
- **How it showed:** A step back hid a silence. A lead of 90 s delayed an alarm by a minute, and turned an outage into a false one.
- **Cause:** Messages had the times of the agent's wall clock, which nothing compared with the cluster's.
- **Fix:** Times are monotonic, and get an offset to the median of a few nodes' clocks (`ReadClock`) when they are sent. See [the agent's time](../design/agent-time.md).
- **Test:** `AgentClockTest` and `WatchdogTest.wrongWallClockChangesNoVerdict`.
- **Cost:** Up to five small requests every 10 s for each agent with a spool. Its first delivery waits for one answer, and up to 500 ms for a silent node. The spool's heartbeat has more fields.
