# N448: after an agent's clean stop, a partition hid a device's silence

**Found by** a tester (a model), in the fix of [N288](n288-stopped-agent-holds-alarms.md). The agent restarted without reaching the cluster, and three of four watchdogs missed their alarm.

**Cause.** The return takes back the blocked time that the leader has assumed. A group's cached first due time, and the planner's copy of messages, assumed that a postponement is positive.
A mailbox downstream that had applied the relay's lag ignored its decrease. The first test had missed both: its timer happened to be read again before the next message.

**Fix.** A postponement clears the cache, and a negative one ends a task. A lower lag is applied downstream, with a message that has a supplied time or once the relay is back at its earlier promise.

**Test.** `SuspendedSenderTest.silenceAfterAnOfflineRestartRaisesOneTimelyAlarm`.
