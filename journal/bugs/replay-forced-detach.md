# A forced detach passed a partial replay for a whole one

- **Found by:** a tester (a model), on real processes.
- **How it showed:** `detachGroup` with `force` returned a briefcase with 53 of 2,000 replayed messages, `unhandledCount` 0 and no warning.
- **Cause:** The count covered only the inbox, and a replay's cursor lies before it.
- **Fix:** It adds the offsets between the cursor and the inbox. They can include timer events, because the replicated state does not have the kinds of the history's events.
- **Test:** `GroupReplayTest.detachDuringAReplayCountsTheRestOfTheHistory`.
