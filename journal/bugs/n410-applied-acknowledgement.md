# N410: an acknowledgement that had applied reported `LEASE_LOST` and `notApplied`

- **Found by:** a tester (a model), on node processes.
- **Symptom:** A partition lost its response, and the lease changed twice before the retry.
- **Cause:** A mailbox records only where the previous lease ended.
- **Fix:** For an older lease and messages that are acknowledged, the error has the outcome `unknown`, and says that they are not delivered again.
- **Rejected:** Success, since another reader may have acknowledged them. A list of former leases would only move the bound.
- **Test:** `ExclusiveSubscriptionTest.repeatedAcknowledgementIsInDoubtAfterTwoFurtherLeases`.
