# A quorum on one machine

**Found by.** A tester (a model), on real processes.

**Symptom.** After a data directory restarted on the machine of another voter, `status` was healthy and that machine acknowledged
alone. Its loss lost 100 of 200 acknowledged messages.

**Cause.** Quorums and `status` counted voters. Failure domains were checked only when a replica was placed.

**Fix.** Each append response names the follower's current machine, and its site if sites are the failure domains. A leader
commits, confirms reads and stays in office only with a voter outside its own domain. `status` counts one voter per domain. The
repair now chooses the surplus voter by current labels: with the labels in the membership, the simulated cluster never settled
after a new node took the vacated machine.

**Rejected.** Refusing the start needs the catalog, which may be down or on that same pair of nodes. The labels in memberships
cannot be used, because they are the stale ones.

**Limit.** If all three voters move into one failure domain, the shard stops and says so. It cannot commit its own repair. The same holds for two voters there whose third is lost
(`votersOnOneMachineReplaceALostThirdOne`, an expected failure). Committing the new member would commit the earlier entries too, so a learner would have to count as the second copy. That was not attempted.
`onlyVoterAfterAForcedRecoveryAcknowledgesNothing` is an expected failure too, but contradicts the manual: a forced recovery must serve on one machine, as most cases of `LostJoinTest` require.

**Test.** `SharedMachineTest`.

**Cost.** The length of the machine name in each response. While two voters share a machine, the shard needs the third one, also
for its repair, and entries are not deferred. The single voter after a forced recovery still acknowledges alone, and `status` is
unhealthy until it has successors.
