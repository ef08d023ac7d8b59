# Timers in a ring took 45 s

- **Found by:** a tester (a model).
- **How it showed:** In a ring of 400 mailboxes, timers of 1 s took 22 to over 45 s.
- **Cause:** A round asked one link after the other, twice, and each query asked the clients again.
- **Fix:** A round lists the links without waiting, awaits them together, and repeats only those whose source has since received more.
  Clients are asked once. In one run on three cores, the 400 timers took 1,011 to 1,722 ms.
- **Test:** `WatchdogTopologyTest.timersInALargeRingExpireOnTime`.

## Interlocking cycles

The guarantees have a condition for cycles that never become idle, and that of 0.5.0 had none. That release had the limit without stating it: it asked each link twice, and did not mark the expiration.
In `InterlockingCyclesTest`, a cancellation makes one turn through 6 to 19 mailboxes with 2 to 4 busy cycles. The expiration overtook it in 32 of 60 seeds on 0.5.0, and in none now.
Where a round does stop following messages, the expiration has the uncertainty `busyCycle`. No round can wait for all of them, because a message may circulate forever.

## Regression: a false expiration in a busy ring

- **Found by:** a tester (a model).
- **How it showed:** In a busy ring of 300 mailboxes with 30 due timers, a timer expired ahead of a cancellation that was 299 links upstream. Release 0.5.0 waited for it.
- **Cause:** Each pass follows a message over one link and asks all links, so one round needed 90,000 queries. It ended with the shard's budget.
- **Fix:** Passes have a budget of their own. When it ends, three sweeps ask the links one after the other: towards the mailbox, away from it, and back.
  A shard's rounds in one cycle of over 16 links share a traversal (`TraversalSharing`), and a round that has been refused a link asks for no more.
- **Test:** `WatchdogLimitsTest.cancellationInABusyRingWith30TimersPrecedesTheExpiration`, `WatchdogTopologyTest.silencesInARingDoNotWaitForEachOther`.
- **Cost:** A round in a ring that is never idle takes up to three query latencies for each mailbox. Sharing can delay a round by 1 s.
- **Wrong guess:** Sweeps seemed cheap because they are linear. But the budget is shared by whichever rounds are open, so slower rounds got more links and became slower still.

The slowest of the 400 timers, with three nodes on four hardware threads of a machine at a load average of 30 to 70:

| Version | Runs, in s |
|---|---|
| Before this fix | 12.6 |
| Sweeps alone | 42.8 |
| Sweeps without passes in large cycles | Over 25 |
| With sharing | Over 25 |
| With sharing, and no more links after a refusal | 2.9 |
| With 16 free links for each round that a traversal serves | 2.2, 13.5 |
| With sharing also among rounds that precede deferred messages | 15.1, 29.0 |
| With the fix for [delayed queries](reply-cycle-stall.md) | 1.9 |

Each reading of that workload ends a silence, and every 50 ms of them need a round of their own.
