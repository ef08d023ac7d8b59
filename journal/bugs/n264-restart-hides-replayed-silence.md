# A crash of all nodes hid an earlier silence from a replay

**Found by** a tester, which was a model. A rig was silent for 25 s, and then all nodes were killed. A live watchdog of 20 s had raised its alarm, and a replayed one did not.

**Cause.** A restarted shard continues the clock of its last entry. Without a timer, an idle shard logged one only with its sweeps, once a minute.

**Fix.** While a shard has a mailbox with retention, `ClockRecorder` logs its clock whenever the last entry is a second old. A crash can still take the last 2 s of a silence.

**Test.** `ReplayedWatchdogTest.silenceBeforeACrashOfAllNodesIsReplayed`.

**Cost.** One small entry every 1 to 2 s for each idle shard with retention, and none under load.
