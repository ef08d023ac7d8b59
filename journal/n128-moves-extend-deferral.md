# Moves kept a message waiting for 112 s

- **Found by:** a history check that a tester (a model) wrote, on 40 nodes with faults. It showed once.
- **How it showed:** A `flush` to a mailbox in a cycle of three threw `TIMEOUT` after 60 s, while the mailbox accepted another sender's messages.
  The mailbox moved about once a second. The message, the first of its channel, was saved 10.0 s after the last move. Nothing was lost.
- **Cause:** `SilenceGate` and `SilenceOrdering` give up after 10 s, but only the owner knows when the wait began, so each move restarts it.
  Why the wait did not end by itself is not traced. A message on a link of the cycle was released at the same time, so the relays may have waited for each other.
- **Fix:** Not attempted. The start of the wait must move with the mailbox. A limit on the message's age would also skip the wait after an outage, and hide silences.
- **Test:** `WatchdogLimitsTest.movesDoNotExtendTheDeferralOfAMessage`, which is expected to fail. It passes without the moves, and does not cover the cycle.
