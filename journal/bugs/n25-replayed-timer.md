# The timer of a replay expired at once or never

- **Found by:** a tester (a model).
- **How it showed:** After a failover, a replayed dead letter set a timer of 15 s, which expired after 44 ms.
- **Cause:** The leader took the run for a repetition, because no message had arrived in its term. A due time before the last tick then got no further tick.
- **Fix:** Only offsets that existed at the start of the term count as repeated. A timer that is set in the past gets a tick.
- **Test:** `RepeatedRunTest.timerOfAReplayAfterAFailoverCountsFromItsRun`.
