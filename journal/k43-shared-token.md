# K43: The shared token can fence an operator's sender

- **Found by:** an earlier check by a model.
- **Symptom:** The operator gets `SENDER_FENCED`. Holders of one token name can also act as each other.
- **Cause:** Holders of one credential look the same to a node. An operator's open channel also looks like that of a killed test.
- **Fix:** None. Refusing the shared token was [tried earlier](owners-and-tokens.md) and locked devices out for 7 days. It was not tried
  again: Python now closes its channels, but a killed process does not, and [N14](n14-unfenced-operator.md) requires that a later instance
  fences an earlier one. Revoking the shared token ends the access.
- **Test:** `DeviceTokenTest.sharedTokenCannotFenceAnOpenSenderOfTheOperator`, which is expected to fail.
