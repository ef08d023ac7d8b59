# N437: staged messages of 1 MiB still halted nodes with G1

**Found by** a tester (a model) who attacked the fix of [N201](n201-staged-messages-halt-nodes.md). All nodes exited with the account below 55%.

**Cause.** G1 gives such a body two regions. Briefcases were charged for that, but not stages, outboxes and dead letters.

**Fix.** Each keeps a second sum for the padding. The first must stay equal on all replicas, whatever their collectors.

**Test.** `HeapAccountTest.chargeCoversTheRegionsOfStagedBodies`.

**Cost.** One field for each stage, outbox and set of diagnostics.
