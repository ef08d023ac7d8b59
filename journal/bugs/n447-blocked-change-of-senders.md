# N447: an outage during a change of senders still raised an unmarked false alarm

**Found by** a tester (a model), in the fix of [N245](n245-blocked-hand-over.md). The device waited in `close` without a hand-over, or in the successor's `getLastSequence` after one.

**Cause.** A close reported its own wait only after a hand-over. The wait for an opening belonged to the thread's last channel, which was closed.

**Fix.** A close has a stamp, and the owner counts its delay as blocked. It also continues for a minute after its caller has given up. The first message after `getLastSequence` reports that call's wait,
which postpones the timers of the sender that has handed over. The hand-over lasts until that message.

**Test.** `ClosedSenderTest.partitionDuringAChangeOfSendersIsNoSilence`.

**Limit.** Without a hand-over, a close that reaches its leader at once and then waits for the followers still counts as a silence. So does a Python successor's wait.
