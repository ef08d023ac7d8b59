# A replayed watchdog expired after a message without a send time

- **Found by:** the gate of `bench campaign --retention --chain-length 1`. Each of 20 rigs had one false alarm in the replay, and none live.
- **Cause:** The event time of a message with `FROM_RUN` only orders it. It is 1 for the first send of a new relay, and for plain HTTP during the hold after a restart. A live timer counts from the run, but a replayed one counted from that event time.
  Besides, all unstamped messages of a task had the time of the first.
- **Wrong guesses:** that the relay's first message is unstamped; only its send is. And that the failure was intermittent; it occurred in 3 of 3 runs, and with the fix in none of 10.
- **Fix:** A record with `FROM_RUN` stores the mailbox's clock when it gets its offset, in 8 more bytes. An unstamped one converts its own `acceptedAtMs` with the clocks of a near stamped successor, or without one those of the present.
- **Not built:** converting every `acceptedAtMs` with the present clocks. It needs no bytes, but each later outage or move would make the timers early.
- **Why the simulator missed it:** Twins cancelled their timers at such messages, because live and replayed runs differ there, and `TimerChecker` leaves the times of replays to twins.
  A lower bound for those timers in `ReplayChecker` judged 3 expirations in 400 seeds, and did not find the bug. Twins now set one too: 118 are judged, and without the fix 3 of 38 seeds fail. The bound allows 150 s for jumps of wall clocks.
- **Remains:** No timer expires between two unstamped messages. The history lacks the steps of the mailbox's clock, which postpone live timers that count from a run.
- **Test:** `ReplayedTimerTest`.
