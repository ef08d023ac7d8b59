# A move during a replay delivered old alarms

**Found by** a tester, which was a model. After a move during a replay, the alarms of long dead rigs reached the pager, and `getBriefcase` had returned without them.

**Cause.** The boundary between replayed and live runs is an offset and a time, but three places ignored the time once the cursor had passed the offset. An arrival takes that offset and runs no timer.

**Fix.** `Replay.findReplayEndMs` is the one rule for the planner, the end of a replay and a takeover: an expiration that was due before the attach is replayed until the group has run a live *message*.
Going by the time alone would lose alarms: a replacement of a suspended group runs an old backlog, whose timers are due before the takeover. The offset of that message is replicated, because the inbox can release it first.

**Test.** `ReplayedWatchdogTest.moveDuringTheReplayLeavesTheLastAlarmReplayed`, and `alarmOfALateLiveMessageIsDelivered` for the other side.

**Cost.** A field of format 5.
