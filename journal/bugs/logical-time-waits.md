# Logical time raised false alarms for clients that wait

- **Found by:** a tester (a model), with real processes, before [logical time](../design/logical-time.md) was released. 0.6.0 passed all cases except T7.
- **Common cause:** One clock per client cannot show which device waits for the cluster.

| Case | Effect | Fix |
|---|---|---|
| T1: a long `waitUntilHandled` | `ctx.nowMs` and all timers of the client were 11 s late. | `ctx.nowMs` does not stop, and that call does not stop the clock. |
| T2: any open call | Missed alarm | Only calls that a healthy cluster answers at once stop the clock. |
| T3: one thread flushes while another sends | Unmarked false alarm at a failover | The client leaves logical time. |
| T4: a device awaits a handler's reply | The same, also behind a slow run | The client leaves logical time. |
| T5: one channel is stuck | Missed alarms in all other mailboxes | The client leaves logical time. |
| T6: a client dies with its site's only machine | No alarm | The shard judges the client if its site has one machine. |
| T7: a watchdog whose handler sends | Missed alarm inside a backlog | Documented: `{from: 'event'}` |
| T8: a batch, then `waitUntilHandled` | Unmarked false alarm, caused by the fix of T1 | Timers wait after the last run. |
| T9 (N150): one thread awaits a listener while another sends | Unmarked false alarm at a failover | A second live thread makes a client with a listener leave logical time. |
| T10: T8, then a move or a failover | Unmarked false alarm | The time of the commit and the timer's delay are replicated. Both were local to the leader. |

The fix of T8 examined only the first timer, so a shorter timer released the watchdog. It also restarted a deadline that an earlier message had set.
`LogicalTimeTest` and `ProducerTrackerTest` cover these two cases, T8, T10 and the detection of threads for T9.

## Rejected

- For T10, counting from the mailbox's arrival: each move would restart the timer.
- For T9, leaving logical time when an idle channel's acknowledgement is overdue: one slow move would do that to a whole gateway.

## Outcome

No client leaves logical time any more, and the fixes above are deleted. [Blocked time per channel](../design/blocked-senders.md) covers these cases, and the two that had remained:

- **N150:** one thread that serves several devices, each of which awaits its listener.
- **N151:** a tick belongs to the mailbox, so that of another group ran the watchdog at the end of an awaited backlog.

## Reports of the black-box checker

- Several waiting expirations after a suspension: the probe's messages had event times, and every period ran. Its `waitUntilHandled` ends those since the fix of T1.
- No alarm of a device without a heartbeat: on starved cores, its client started after the device's end. Each device now sends at least one.
- Three expirations within one period: on starved cores, all senders but a frozen one closed. The timer then ran the periods of that silence, as the
  manual has said since 0.6.0. The checker lacks this exception, and can still report it.
