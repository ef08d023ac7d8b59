# N73: New bodies under saved sequences got a plain 200

- **Found by:** a tester (a model).
- **Symptom:** During a failover, three readings were ignored without `ignoredCount`.
- **Cause:** The guess of [N3](n3-false-ignored-count.md), wrong in the other direction: after a retransmission, the node took all saved
  sequences for its own.
- **Fix:** The claims of N3. The request now gets 409 `SEQUENCE_CONFLICT` and saves nothing.
- **Test:** `RepeatedRequestTest.newBodiesUnderSavedSequencesAreRefusedAsAWhole`. It has no failover, because the verdict no longer depends
  on retransmissions.
