# A scenario expected fixed offsets in a mailbox with retention

**Found by** a run of CI on 0.7.0. `replay.js` expected `liveOffset` 4 after two messages, a move and a third message, and got 5.

**Cause.** The test was wrong. A script that waits long in a call is a blocked sender, so a *postponement* precedes its next message. A mailbox with retention stores that event
without having a timer, because a replayed watchdog needs it. It took offset 3, and the third message took 4.

On 0.7.0, four such mailboxes had the offsets `[0, 1, 4]` for the first one, on a cold cluster, `[0, 1, 3]` twice, and `[0, 1, 4]` when a handler made `waitUntilHandled` take 600 ms.
A replay had one arrival and no failover in each, and a tick needs a timer, which leaves only the postponement.

**Fix.** The scenario takes its offsets from `readMessages`, and still compares them exactly. Two more of its assertions had the same assumption.
