# A second delete of 0.4.0 hung the upgrade

**Found by.** A tester (a model), on real processes.

**Symptom.** If 0.4.0 had deleted a mailbox at the second attempt, each replica that replayed both entries looped for good. Release 0.5.0 does the same.

**Cause.** Deletes have been deduplicated by request id since 0.5.0, but 0.4.0 logged them all with the same empty id. The replay skipped the second, and then met the commit of an `onDetach` that had never begun.

**Fix.** A delete in an entry of format 1 is not deduplicated. No other operation of 0.4.0 has become deduplicated since.

**Test.** `GroupLifecycleTest.secondDeleteOfFormat1Applies`.
