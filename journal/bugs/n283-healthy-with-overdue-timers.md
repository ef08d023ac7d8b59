# `status` was healthy while a dead agent's watchdogs were overdue (N283)

**Found by.** A tester (a model), on real processes.

**Symptom.** 35 s after the kill of an agent with a spool, a watchdog of 5 s had not run, and `status` was healthy. That lasted for `maxLagMs`.

**Cause.** `LagScanner` exempted every mailbox with supplied times, because a buffered device is behind by design. Every device behind a spool is one. The stage was also examined once per running group, so a mailbox with only subscriptions, sinks, replays or suspended groups never reported it.

**Fix.** The exemption is deleted: an overdue timer counts whoever it waits for. The stage is examined once per mailbox, and has its own reason, "has waiting messages".

**Cost.** A cluster is unhealthy while a buffered device keeps a timer over 15 s overdue, also if that is its ordinary upload period. Its verdicts really are incomplete then. `BufferedDeviceTest` had required `healthy` for a timer that was a minute overdue, and now requires the opposite.

**A regression (N488).** A tester (a model) followed the restore procedure, whose `status --wait` then timed out for a device that the next step restarts. A wait in a mailbox with supplied times now has its own kind of problem, which `--wait` ignores.
The same tester found that the changed `BufferedDeviceTest` no longer tested waiting messages; it now requires each reason.

**Test.** `HealthTest.timerThatAwaitsAnAbsentBufferedDeviceIsReported` and `stagedMessageIsReportedWhileNoGroupRuns`, which failed without the fix.
