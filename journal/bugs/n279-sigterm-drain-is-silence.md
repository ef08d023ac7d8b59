# SIGTERM turned 3 s of the agent's downtime into a silence

- **Found by:** a tester (a model), on real processes.
- **How it showed:** A restart in an outage raised an unmarked alarm of a 2.5 s watchdog.
- **Cause:** The agent closed its listener, and kept writing its heartbeat and promising silence while it drained.
- **Fix:** `Forwarder.beginStop` interrupts all channels when the listener closes. See [the agent's time](../design/agent-time.md).
- **Test:** `WatchdogTest.drainOfAStopIsNoSilence`.
- **Cost:** None measured.
