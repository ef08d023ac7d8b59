# Late retries were taken for new requests

The manual listed four limits. Two are fixed.

| Symptom | Cause | Fix | Test | Cost |
|---|---|---|---|---|
| After a failover, a move effect moved a new mailbox of the same name. | Only attach, detach and delete effects committed the id of their target. | A move does too. | `DeleteEffectTest.repeatedMoveEffectDoesNotMoveALaterMailboxOfTheName` | One lookup and one log entry for a move of another mailbox |
| A client with a `timeoutMs` of one hour was cut off for 18 minutes. Its forced detach then removed a second group. | A mailbox keeps a result for 15 minutes. | A request that has had no answer for 12 minutes fails with `TIMEOUT` and the outcome `unknown`. | `AbandonedCallTest.callEndsBeforeTheMailboxForgetsItsResult` | Such a call does not outlast a longer outage. |

A copy that the network held for over 15 minutes could apply again. Its [ticket](n103-late-abandoned-call.md) now expires after 10
(`AbandonedCallTest.copyThatOutlastsTheResultOfItsRequestDoesNotApplyAgain`). The limits of 1,000 batches and 16,384 creations were not attempted, and have no test.
