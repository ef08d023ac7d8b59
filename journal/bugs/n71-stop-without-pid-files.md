# N71: `cluster stop` succeeded without stopping anything

A tester (a model) found that the command exited with 0 after the pid files had been deleted. A backup relies on it.

**Cause.** It found nodes only through those files.

**Fix.** It then tests the lock of each data directory, and fails if one is held.

**Rejected.** Searching all processes for the label of the node, which would also match a cluster with the same path in a
container.

**Test.** `ClusterCommandsTest.stopFailsIfANodeWithoutAPidFileKeepsRunning`. It failed without the fix, as did the reproduction on
node processes; both pass with it.
