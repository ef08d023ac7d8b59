# Sends stalled for 10 s where a mailbox with timers replies

- **Found by:** a tester (a model).
- **How it showed:** Devices sent to a gateway, which forwarded to a service with timers, which replied. After a pause of 250 ms, or on busy cores, their flushes took over 10 s.
  In the simulator it showed in 3 of 50 seeds with pauses, and in 15 of 15 with 120 ms between the two mailboxes.
- **Cause:** A query carries an age, so one that is in transit asks about a later time than its round meant. It then awaited a deferred message, which awaited that round.
  Only the limit of 10 s ended this, and with it the order of the silence.
- **Fix:** A relay that has deferred such a message returns a query that has waited, and the round repeats it with a current age. A round also restarts for a deferred message
  that was sent up to 500 ms after its start, or whose predecessors had yet to apply, and then needs no query for that link.
- **Test:** `ReplyCycleTest`. Further seeds passed once: 31 with pauses only, 25 with 40 ms and 40 with 120 ms.
- **Cost:** Such a query is repeated about four times a second.
- **Wrong guess:** The same stalls in [a ring](n28-timers-in-a-ring.md) were put down to the number of rounds.
- **Still open:** A control effect can hold a send behind a deferred one; see [the limit of 10 s](k12-relay-loses-silence.md).
