# A leader kept the heap charge of briefcases that had left

Superseded by [the heap account](../design/heap-account.md).

**Found by.** A tester (a model), on real processes. It was a regression of [the second fix of K35](k35-follower-shortage.md), and was never released.

**Symptom.** After a bulk deletion or move, groups on another node were suspended at 29% of the heap, and `resumeGroup` did not help.

**Cause.** Deletions and departures are small entries, so they cause no measurement. Only followers measured by time. The leader's old charge and its replica of the other shard then exceeded the limit together.

**Fix.** Every replica measures once a second while its node's charge exceeds half the limit. Starting at the limit would leave a moment in which the node reports the old charge.

**Test.** `HeapLimitsTest.everyReplicaReleasesTheChargeOfADeletedBriefcase`.

**Cost.** One pass over a shard's groups each second, on nodes whose briefcases fill a third of the heap.
