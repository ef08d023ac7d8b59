# K4: A stale counter got status 200 for ignored bodies

- **Found by:** an earlier check by a model.
- **Symptom:** Only `ignoredCount` showed the loss, and a valid retry had the same count.
- **Cause:** A channel stored only its last sequence.
- **Fix:** The claims of [N3](n3-false-ignored-count.md). An overlap that is too old to compare is refused too, with the outcome `unknown`.
  A channel of an earlier format still reports `ignoredCount` for what it saved before the upgrade, so that a retry across the upgrade
  succeeds.
- **Test:** `RepeatedRequestTest.newBodiesUnderSavedSequencesAreRefusedAsAWhole`. `HttpApiTest` and the black-box HTTP probe had expected
  the old response, and now expect the refusal.
- **Limit:** A new reading with the same body and sequence as a saved one is the same request as its retry, so no node can tell them apart.

## Regression: `SEQUENCE_CONFLICT` outlasted a reopening

A tester (a model) abandoned a body after `BACKLOG_FULL`, and then could send no other. An open with the same generation returned the same
channel, which kept the claim. A channel now records a conflict while it has unsaved claims, and the next open replaces it. Replacing it
without a conflict would let a late copy of an open fence a send in flight, so such a device still gets one 409.
Test: `SequenceClaimTest.openWithTheSameGenerationReleasesUnsavedSequencesOnlyAfterAConflict`.
