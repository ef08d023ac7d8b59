# A dead client hid the silence of senders that share a timer

- **Found by:** the developers (models), who had documented it as an exception.
- **How it showed:** While timers waited for a killed client, one sender reset an overdue timer that another had set.
  In a mailbox whose messages had so far only set new timers, the first reset overtook its timer.
- **Cause:** A message waited only for the timers of its own sender, and only once the mailbox had seen a reset.
- **Fix:** A message that ends a silence waits for every overdue timer that a message has set. The record of a mailbox's use of timers is no longer read.
- **Test:** `SilenceGateTest.deadClientDoesNotHideTheSilenceOfSendersThatShareATimer`, `firstResetDoesNotHideASilence`.
- **Cost:** While timers wait, so does each sender whose pause reaches the mailbox's shortest timeout: up to 6 s behind a dead client, and for the hold after a failover.
  That now includes mailboxes with a timer for each message, and their shared relays. In the simulator, 20 or 200 such senders caught up within 40 ms of the end of a 2 s hold.
- **Why the wait is needed:** The order of the message and the expiration depends on what the unreachable client has sent, and only a run shows which timers a message resets.
  Accepting the message at once would need a second replicated queue.
- **Replaced tests:** The same fix was once undone (583648ae, 2a3839c0) because two tests forbade that wait, and so required the wrong verdict.

| Earlier test | Replacement |
|---|---|
| `deadClientDoesNotStopSendersThatShareATimer` | `deadClientDoesNotStopSendersWhosePausesAreBelowTheTimeout` |
| `messagesDoNotWaitForTimersThatNoMessageChanges` | `messagesWithATimerEachWaitNoLongerThanTheTimers`, `sendersWithATimerPerMessageCatchUpAfterAHold` |

## Latency of a workload with deadlines

`postrider bench shapes --seed 544372772 --rate 5000` has 20 senders for each mailbox, and shared relays. One run each, on four hardware threads of a loaded machine:

| Version | p50 and p99 of the last 30 s |
|---|---|
| Release 0.5.0 | 54 and 279 ms |
| e15c8301, before the fixes of this bug and of N22 and N28 | 101 and 479 ms |
| With this fix | 12.1 and 26.9 s |
| Without its part for the first reset | 11.4 and 28.4 s |
| Without both parts | 7.3 and 18.3 s |
| With this fix, on a quiet machine | A p99 of 557 ms, and sustained |

The results were exact with the fix. Undoing it does not restore the latency, so it stays. The three slow runs had a load average of 37 to 65,
and the first two rows ran while it fell. Each row is one run, and the versions were not compared under equal load.
