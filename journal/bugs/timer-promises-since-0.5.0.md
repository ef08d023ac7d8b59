# Timer promises whose text is weaker than in 0.5.0

A model compared the guarantees with those of 0.5.0, and ran the same simulated history on both versions for each difference. No text was restored:
either 0.5.0 did not keep its promise, or keeping it gave a wrong verdict.

| Text of 0.6.0 | History | Release 0.5.0 | Release 0.6.0 |
|---|---|---|---|
| A repeated run that only sets timers counts from its first execution. | A timer of 1 s, and a slow message after 1.5 s | The expiration at 1.0 s is rolled back, and the timer expires again at 2.5 s. | One expiration, at 1.0 s |
| | The slow message after 0.8 s | At 1.9 s | At 1.0 s, which is 0.2 s after the repetition |
| A failover to a replica that has just restarted can lose 7.5 s. | Both followers restart, then the leader dies; five phases | 0.1 to 4.0 s late | 0.1 to 3.7 s late |
| A dead client delays a message that ends a silence by up to 6 s. | Two senders share a timer of 1 s and pause for 2 s; a third client has died. | No wait, and no alarm | A wait of 4.0 s, and the alarm |
| A blocked client's own timers wait up to 10 minutes. | Another mailbox never acknowledges; the client is the only sender. | An alarm after 30.5 s | After 600 s |
| | The mailbox has another sender. | After 30.5 s | The same |
| A move waits only for a timer that awaits clients. | The mailbox moves every 255 ms, and the client of its relay answers after 2 s. | The timer is 14.2 s late, and a move takes 4 s. | 2.5 s late; no move waits. |

## Not kept by 0.5.0

The loss after a replica's restart is only newly documented.

## Kept by 0.5.0, at the price of a wrong verdict

| Promise of 0.5.0 | What keeping it cost |
|---|---|
| Without a failover, a timer is due `delayMs` after the run that commits. | [A rollback erased alarms](n21-rollback-erases-alarm.md), because the device's next message preceded the new due time. `TimerChecker` cannot require both. The timer is still never due before `delayMs` after the first execution or after that run's `ctx.nowMs`. Only `Date.now()` in the repetition shows the difference. |
| A message waits only for the timers of its own sender. | [Missed alarms of a shared timer](k13-shared-timer.md) |
| The groups of a relay do not delay its senders. Now one that ends a silence waits up to 10 s. | [False alarms](n22-fan-in-false-alarm.md): expirations overtook what a lagging group or another sender had yet to forward. |
| A blocked client postpones an expiration by at most 30 s. | [A false alarm for a working device](k10-k62-blocked-client.md). A device that also fails during such a block now gets its alarm up to 10 minutes later. |
| A move waits for any timer that was 10 s overdue. | [A deadlock](n27-moves-and-timers-deadlock.md) in which the timer never expired. The answers from upstream now follow the mailbox, so the timer needs no such wait. |

The limit of 10 s for a message that waits for timers is that of 0.5.0.
