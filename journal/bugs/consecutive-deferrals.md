# Two waits for timers raised a false alarm in the client's other mailbox

- **Found by:** a tester (a model). It is a remainder of K10.
- **How it showed:** A gateway sent a heartbeat, and then flushed to two mailboxes whose timers were overdue. Its own watchdog expired during the second wait, without `ctx.uncertainty`.
- **Cause:** A client reported only the start of its [latest wait](deferred-client.md), which releases the timers that were due before. A channel whose own last message had been deferred reported no wait at all.
  A shared relay defers each message after a pause for a few milliseconds, so behind one, a single wait raised an alarm that 0.5.0 did not. A second tester (a model) showed that.
- **Fix:** A client dates the end of a silence earlier by its stalls, and that message waits only for the timers due before that date. So the client can report its wait from the same date, and the times still decrease along any chain of waits.
  Each channel counts the waits since its last message or that message's last refusal.
- **Test:** `DeferredClientTest`, and `test_timers_wait_from_the_first_of_two_deferrals` with its neighbours in `test_channel.py`.
- **Cost:** Such timers wait for all consecutive waits of the client, each of at most 10 s. In 80 simulated runs of gateways that flush to shared mailboxes, where a client dies every 3.5 s,
  the false alarms fell from 51 to 0, and the mean flush rose from 360 to 495 ms. The longest took 10 s in both.
- **Still open, but marked:** These expirations have the uncertainty `blockedClient`.

| Case | Why the timer does not wait |
|---|---|
| The second message is the first of its channel, or follows one that was acknowledged after the first wait. | Its date is not earlier. It can wait for a timer that awaits another client, whose message waits for this timer. |
| The timer is due long after the wait, before the heartbeat that the wait has shifted. | A channel with one message an hour would stop its mailbox's timers for an hour after a wait of 200 ms. |

The second mark lasts for the channel's last interval plus the waits. A device whose next interval is longer than its last can still get an unmarked alarm.
