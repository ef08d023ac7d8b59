# N64: A poll ignored the owner and a revocation

- **Found by:** a tester (a model).
- **Symptom:** A vetoed device read through an operator's subscription, and a revoked token got a message that was sent 10 s later.
- **Cause:** `Poll` had no owner, and HTTP checked a token only at the headers.
- **Fix:** A poll needs the same access as an open. HTTP checks the token again after the body, and before the response to a read.
- **Test:** `HttpApiTest.deviceCannotChangeAnOperatorsSubscription` and `DeviceTokenTest.revocationEndsAWaitingHttpPoll`.
