# A token could not be revoked after a restore

**Found by.** A tester (a model), on real processes.

**Symptom.** A token that was issued after the backup worked after the restore, and `token revoke` refused its name and its id.

**Cause.** Nodes accept every signed token that is not revoked, but the catalog refused to revoke an id that it did not list.

**Fix.** The catalog revokes any id. The name still fails, because the restored cluster has no record of it.

**Rejected.** Accepting only listed tokens would need up to 250,000 ids on every node, and a rollout for each new token.

**Test.** `BackupRestoreTest.tokenThatTheBackupLacksCanBeRevoked`.

**Cost.** A mistyped id is no longer refused.

**Regression.** Such an id was also counted in `tokenCount`, so a typo looked successful. Only listed tokens count now
(`DeviceTokenTest.revocationCountsOnlyListedTokens`).
