# A replay behind a relay did not end, and recorded a live alarm

- **Found by:** a tester (a model), on real processes.
- **How it showed:** A device supplied times that were five minutes old to a relay. After `attachGroup` with `from` on the next mailbox, `getBriefcase` timed out.
  The device's next reading ended the replay, but the alarm before that reading was recorded instead of delivered.
- **Cause:** An expiration is replayed if it was due before the attach. Only a mailbox with a buffered device's own channel took its last event for that time. Behind a relay it took its clock, which the device had yet to reach.
- **Fix:** A mailbox that has had supplied times and has an open channel from a mailbox takes its last event too.
  The relay's promise would be more exact, but only the leader has it. So the alarm of a silence that continues at the attach is delivered there, even if it is old.
- **Test:** The scenario `replay.js`.
