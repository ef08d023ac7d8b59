# A restart of an agent without a spool was a silence of its devices

- **Found by:** a developer (a model), who looked for the cause of [N279](n279-sigterm-drain-is-silence.md) in the default mode.
- **How it showed:** With a watchdog of 2 s, a restart by SIGTERM or SIGKILL raised an unmarked alarm.
- **Cause:** To the client, the end or a pause of its process is a silence, which is marked only after 5 s. The agent's stop also closed its senders, which removes that mark.
- **Fix:** The agent records interruptions in both modes, and opens the channel at its start to report them (`Channel.startInterruption`). A gateway's client counts its own pauses of over 1 s. The stop closes no sender.
  The first version still failed: the owner ignored blocked time on a channel whose instance had not sent yet. The second failed now and then: an agent that was killed before its first heartbeat recorded no downtime, in either mode.
- **Test:** `WatchdogTest`: `restartWithoutASpoolRaisesNoUnmarkedAlarm` and `freezeRaisesNoUnmarkedAlarmAndHidesNoLaterSilence`.
- **Cost:** The agent syncs its heartbeat twice a second while it has a channel. A device that does not return has its alarm only after its time to return.
