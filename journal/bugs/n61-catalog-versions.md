# A recovered catalog had lower versions than its nodes

**Found by.** A tester (a model), on real processes.

**Symptom.** `status --wait` timed out, because intact nodes ignored their assignments.

**Cause.** The fixed gap of [n6](n6-repeated-identifiers.md).

**Fix.** Each leader raises the version to a floor from its clock. After a forced recovery every entry gets the new version, and
leaders report a membership again if their plan lacks it.

**Test.** `LostHistoryTest.clusterSettlesIfTheCatalogLostTerms`.

**Cost.** One entry per term, and a full topology for each cache after a recovery.
