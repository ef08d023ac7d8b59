# Moves kept a message waiting for 112 s

- **Found by:** a history check that a tester (a model) wrote, on 40 nodes with faults. It showed once.
- **How it showed:** A `flush` to a mailbox in a cycle of three threw `TIMEOUT` after 60 s, while the mailbox accepted another sender's messages.
  The mailbox moved about once a second. The message, the first of its channel, was saved 10.0 s after the last move. Nothing was lost.

## The timeout restarted

- **Cause:** `SilenceGate` and `SilenceOrdering` give up after 10 s, but only the owner knew when the wait began. The wait for a relay's groups also restarted at each move.
- **Fix:** `DeferralTimes` moves with the mailbox. A message that was 10 s old at the last move no longer waits for groups.
- **Rejected without a build:** A limit on the message's age for all waits. It would also skip the wait after an outage, and hide silences.
- **Test:** `WatchdogLimitsTest.movesDoNotExtendTheDeferralOfAMessage`, `movesDoNotExtendTheDeferralAtASharedRelay`.

## The message waited for itself

The original run left no trace of the wait. In the simulator, a cycle of three with a one-way latency of 15 ms or more gives the same picture, also without moves.

- **Cause:** The relay's round asks the cycle, and thus the relay itself, for what was sent 50 ms before the deferred message. A query carries an age, so its transit makes that time later.
  With the lookup of the name, a query takes three one-way trips. Above 50 ms, it included the deferred message, and each repetition did so again.
- **Fix:** Each answer has the mailbox's clock, from which the caller computes a lower bound for the time. A round that precedes a deferred message awaits other deferred messages only up to that bound.
  The send times then decrease along any chain of waits. If the bounds differ so much that a required message may have been skipped, the expiration has the uncertainty `busyCycle`.
- **Test:** `WatchdogTopologyTest.firstMessageInACycleWithSlowLinksDoesNotWaitForItself`.

The longest wait of a first message in that cycle, over 8 seeds:

| One-way latency | Before | After |
|---|---|---|
| 15 to 30 ms | 1.0 to 10.5 s | 1.0 to 2.2 s |
| 30 to 60 ms | 10.5 to 11.3 s | 4.3 to 6.4 s |
| 60 to 120 ms | 11.7 to 12.2 s | 9.7 to 20.3 s |

A round through a busy cycle takes about six passes, and each completed round restarts the 10 s. The last row stays: `firstMessageInACycleWithDistantLinksIsAcceptedAsSoon` is expected to fail.

**Failed attempt.** Counting the 10 s from the message's send time cut the wait in that row from 10.9-18.5 s to 10.1-10.4 s. But a message that passes at that limit loses its silence:
a pause of 3 s then raised no alarm with 4 of 8 seeds, where it had raised one with all 8. A missed alarm is worse than the wait, so the change was undone.
