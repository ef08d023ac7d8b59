# Late retries were taken for new requests

The manual listed four limits. These are the first two.

| Symptom | Cause | Fix | Test | Cost |
|---|---|---|---|---|
| After a failover, a move effect moved a new mailbox of the same name. | Only attach, detach and delete effects committed the id of their target. | A move does too. | `DeleteEffectTest.repeatedMoveEffectDoesNotMoveALaterMailboxOfTheName` | One lookup and one log entry for a move of another mailbox |
| A client with a `timeoutMs` of one hour was cut off for 18 minutes. Its forced detach then removed a second group. | A mailbox keeps a result for 15 minutes. | A request that has had no answer for 12 minutes fails with `TIMEOUT` and the outcome `unknown`. | `AbandonedCallTest.callEndsBeforeTheMailboxForgetsItsResult` | Such a call does not outlast a longer outage. |

A copy that the network held for over 15 minutes could apply again. Its [ticket](n103-late-abandoned-call.md) now expires after 10
(`AbandonedCallTest.copyThatOutlastsTheResultOfItsRequestDoesNotApplyAgain`).

## 16,384 creations

A client's retry created a deleted mailbox again once the directory had evicted the outcome of its request. The [ticket](n103-late-abandoned-call.md#creations) now names the latest outcome at its issue.
Outcomes are evicted in order, so while that one remains, a request without an outcome has not applied. Otherwise a caller with an unanswered copy only checks whether the mailbox exists,
and fails with `TIMEOUT` and the outcome `unknown` if it does not. Test: `LateCreationTest.retryAfterTheEvictionOfItsOutcomeCreatesNothing`.

A create effect uses tickets too, but its next leader or owner lacks them. The source therefore commits the directory's latest token before the first attempt, in place of a target's id.
A repeat whose outcome may have been evicted becomes a dead letter with `inDoubt`, unless the mailbox exists (`repeatedEffectCreatesNothingAfterTheEvictionOfItsOutcome`).
That also hits an effect that had never arrived, if its source fails over or moves while the directory shard applies 16,384 other creations.

Each create effect costs two more round trips and one more log entry. On three nodes that shared four cores of a busy host, in two runs each:

| After a warm-up | 0.5.0 | With both fixes |
|---|---|---|
| 300 calls in sequence | 2.1 and 2.3 s | 2.5 and 1.9 s |
| 30,000 mailboxes in one call | 0.47 and 0.44 s | 0.49 and 0.36 s |
| 300 effects of one run | 2.1 and 2.5 s | 3.0 and 2.3 s |
| One effect in each of 5,000 mailboxes | 1.0 and 1.3 s | 1.9 and 1.1 s |

## 1,000 batches

This bound needs no fix. Sequence numbers keep a saved message from applying twice, however old its copy is (`DeliveryFaultsTest.copyOfASavedBatchIsIgnoredAfterItsResponseIsEvicted`).
The retained responses only keep a copy of a refused batch from being accepted. A copy exists only if the sender has transmitted the batch twice, because neither TCP nor a relaying node repeats a frame.
That sender reports the outcome `unknown` (`AppendBatch.deliverResponse`), which holds whether or not the copy is accepted.
