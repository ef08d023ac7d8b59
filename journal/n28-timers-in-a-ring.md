# Timers in a ring took 45 s

- **Found by:** a tester (a model).
- **How it showed:** In a ring of 400 mailboxes, timers of 1 s took 22 to over 45 s.
- **Cause:** A round asked one link after the other, twice, and each query asked the clients again.
- **Fix:** A round lists the links without waiting, awaits them together, and repeats only those whose source has since received more.
  Clients are asked once. In one run on three cores, the 400 timers took 1,011 to 1,722 ms.
- **Test:** `WatchdogTopologyTest.timersInALargeRingExpireOnTime`.
- **Cost:** In a cycle that is never idle, passes beyond the fourth draw on the shard's budget. A message far upstream in a large, busy ring
  can therefore miss a round, although the single sweep of 0.5.0 would have followed it.
- **Regression, open:** In a busy ring of 300 mailboxes with 30 due timers, a timer expires ahead of a cancellation that is 299 links upstream
  (`WatchdogLimitsTest.cancellationInABusyRingWith30TimersPrecedesTheExpiration`). The test passes on 0.5.0, and with one timer.
  Passes without a budget were not tried: each round could need a number of queries that is quadratic in the ring's length.
