# N318: a revoked token's exclusive reader received later messages for up to 1 s

- **Found by:** a tester (a model), on node processes.
- **Symptom:** A message that was sent after `revokeTokens` had returned reached the reader.
- **Cause:** A node checks the token again before it sends a page of a plain subscription, but did not for the held poll of an exclusive one.
- **Fix:** `RequestDispatcher.withholdMessages` covers both responses.
- **Test:** `ExclusiveDeviceTest.heldPollOfARevokedTokenReturnsNoLaterMessage`.
