# An opening waited for ever for the shard of another client

**Found by.** A model that read the code.

**Symptom.** A device with the shared token opened a sender name that an operator had used. The call did not return while the shard that the operator's client polls had no leader.

**Cause.** `GenerationVerifier` asks that shard whether the name is still in use, and the query had no timeout.

**Fix.** After 15 s the channel's idle time decides, as it does for a plain HTTP client.

**Test.** `SenderNameTest.openingIsAnsweredIfTheShardOfTheOperatorsClientIsUnreachable`.

**Cost.** During such an outage, a device can fence an operator's sender that has been idle for 2 minutes.
