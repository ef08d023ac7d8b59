# A change of leader shifted timers

- **Found by:** the developers (models), who had documented it as an exception.
- **How it showed:** After a failover, another sender's message postponed a watchdog. On random paths, a transfer of leadership postponed timers by 850 ms.
- **Cause:** Repeated runs counted from the mailbox's last message. A restarted follower dated the last entry by its own catching up.
- **Fix:** Partial. Repeated runs count from their own messages' acceptance, in tasks that span 50 ms, and are then committed. A leader logs its clock with each offer of leadership.
- **Test:** `RepeatedRunTest.repetitionDoesNotRestartASilence`, `returnOfLeadershipLosesNoTime`.
- **Cost:** Up to 40 tasks and a commit for each watchdog group after a failover, instead of one task. Not measured.
- **Still open:** Time between two shards, or with all replicas down. Only wall clocks span those, and a wrong one would raise false alarms.
- **Why a reboot has no fix:** After all machines have rebooted, an outage of an hour looks the same as one of a minute with a wall clock that has jumped.
  Counting that hour breaks the promises that no timer is early and that a clock jump shifts none.
- **Failed attempt:** If only the processes restart, the kernel's boot id and monotonic clock could span the outage. The simulator's exact wall clock stood in for them, and `restartOfAllNodesLosesNoTime` passed.
  But a working device that connects once a minute, with a watchdog of 90 s, then got a false alarm after an outage of 60 s in which its attempt had failed. It gets none while timers stand still.
  No node can ask such a device, and 0.5.0 promises that timers stand still. The attempt was undone.
