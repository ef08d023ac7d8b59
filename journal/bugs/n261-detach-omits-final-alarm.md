# A detach during a replay omitted the alarms of dead rigs

**Found by** a tester, which was a model. `attachGroup` with `from` and then `detachGroup` returned briefcases without the alarm after the last message.

**Cause.** That expiration needs a tick, which the leader logs only once the group has left the history. The detach had taken its position before it.

**Fix.** The request is logged at once, but a group with `onTimer` takes the position of its detach only when it has caught up.
Running the due timers at the detach without a tick was rejected: a delayed message could have reset them.

A detach by a handler's effect still takes its position at once, because later effects of that handler, such as an attach of the same name, rely on it.

**Test.** `ReplayedWatchdogTest.detachDuringTheReplayFollowsTheLastAlarm`.

**Cost.** The group also handles the messages that arrive while the call waits.
