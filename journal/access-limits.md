# K22, K44, K45, K48, K71: Open limits of access control

Earlier checks by models found these. No fix was attempted. Each test is marked as expected to fail.

| Id | Symptom and cause | Test |
|---|---|---|
| K22 | A replaced controller decides while the catalog is unreachable, if one voter missed the change and another returns with an old disk. Those two are a majority. | `ControllerChangeTest.changeSurvivesAnOldDiskWhileTheCatalogIsUnreachable` |
| K44 | A node without the catalog accepts a revoked token. A lease on revocations would stop all devices of a cut-off site. | `ControllerChangeTest.nodeWithoutTheCatalogRefusesARevokedToken` |
| K45, K71 | A false list of voters, sent with the node token, makes a shard unreachable. The catalog does not verify it. | `RandomRequestTest.falseListOfVotersLeavesAShardReachable` |
| K48 | A device can use another token's name as its sender name, because devices choose those freely. | `DeviceTokenTest.deviceCannotUseTheNameOfAnotherTokenAsItsSender` |

No test covers K22's suspended clock, K44's restore from a backup, or K48's [other limits](../docs/security.md#what-is-not-protected).
