# The end of a silence raised another device's alarm

- **Found by:** a tester (a model).
- **How it showed:** Two devices shared a hub. One was delayed while the other paused and resumed, and both got an alarm.
- **Cause:** The watchdog took the send time of a deferred message for the watermark of its whole link, although the hub had not yet received older messages of other sources.
- **Fix:** The hub now makes that assumption true. Watchdogs announce their timeout upstream. A relay with several senders refuses the end of a silence
  of that length until its own watermark has passed it, runs that message alone, and starts a new run with its sends.
- **Test:** `WatchdogTopologyTest.silenceBehindAHubRaisesOnlyItsOwnAlarm`, `RandomTopologyTest`.
- **Cost:** Such a message, which includes the first of each channel, waits for a round of queries at each shared relay, and up to 10 s during a fault.
  Beyond 5 rounds a second it passes without its silence, because a round for each would limit the throughput.
- **Wrong guess:** The first version dropped the silence at every shared relay, and the directed test passed nevertheless. The random paths showed it.
- **Regression, fixed:** A suspended group of a relay made it drop the silences that its other groups forwarded. `RelayedSilences` now ignores that group,
  as the timers downstream do (`WatchdogLimitsTest.suspendedGroupOfARelayDoesNotHideASilence`).
- **Regression, fixed:** A lagging group had the same effect, so an alarm that 0.5.0 raised was missed (`laggingGroupOfARelayDoesNotHideASilence`).
  The relay now refuses the end of the silence until all its groups have run the messages that were sent before it.
  That sender, and a new one, waits for the slowest group's lag, up to 10 s. The groups and the other senders do not wait.
  Rejected without a build: ignoring the lagging group, whose earlier heartbeats would queue behind the deferred send
  (`silenceDoesNotOvertakeTheHeartbeatsThatALaggingGroupForwards`), and stopping the fast group, which would end the isolation of groups.
  A pause below every timeout downstream is not ordered in this way, so repeating timers behind a lagging group still merge their periods.
- **Still open:** Of 100 silences of 1.2 s that begin within 3.5 s, some are missed while timers wait, as on 0.5.0 (`sharedRelayForwards100ShortSilences`).
