# A pause gave a replayed watchdog a false alarm

**Found by** a tester, which was a model. A plain HTTP device sent through a node that paused for 3 s. A live watchdog stayed silent, but one that replayed a mailbox with only retention raised an unmarked alarm.

**Cause.** Such a device has no stamps, so its arrival counts as its send time unless the leader knows of a delay. Both ways to know needed a live timer: the shard's pause checks, and the query of a gateway.

**Fix.**

- Retention enables the pause checks (`ClockRecorder`).
- A gateway notices its own pauses (`PauseDetector`), and each batch says how long its messages may have waited. The leader adds a transit of over 500 ms, which the batch's `sentAfter` shows, as after a partition.
  The message then gets the start of the delay as its event time, so a silence before that still counts.

Querying every gateway of every mailbox with retention all the time was rejected: it costs traffic for each idle mailbox, and loses the start of the delay.
A delay between the device and its gateway remains invisible, live and in a replay alike.

**Test.** `ReplayedWatchdogTest.faultOnThePathOfAPlainHttpDeviceCausesNoAlarm`, with paused nodes, a paused gateway and a partition.

**Cost.** A gateway's loop wakes 20 times a second until 10 minutes after its last plain request. One field of `Append`.
