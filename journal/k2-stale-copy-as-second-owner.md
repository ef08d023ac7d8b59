# A stale copy served until the reconciliation

**Found by.** Known from earlier work.

**Symptom.** Until `recover --accept-data-loss` returned, a stale copy accepted messages and ran handlers.

**Cause.** A recovered shard served as soon as it had a leader.

**Fix.** It is now suspended until its mailboxes have been compared with the directory (`RecoveryServer`). A recovered directory
shard is suspended too: without that, one of 24 random seeds repeated a creation before the name was restored, and had two
mailboxes of that name.

**Regression.** A tester (a model) showed that an upgrade from 0.4.0 suspended every shard that had ever been recovered, because 0.4.0
did not record recoveries in the state. Only recovery numbers from 2^16, which earlier releases do not reach, suspend a shard now
(`RecoveryApplierTest`).

**Limits.** While any shard stays without a leader, no comparison is possible, and the command resumes the others without one.
What the survivor lacks exists nowhere else, so no fix can return it.

**Test.** `LostHistoryTest.staleCopyRunsNoHandler`.

**Cost.** An interrupted command leaves the recovered shards suspended until it is repeated, which `status` says.
