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

**Create effects.** An effect that was repeated after its mailbox's deletion and 16,384 later creations of that directory shard created the mailbox again.

**Failed attempt.** The source committed the directory's latest token before the first attempt, and a repeat whose outcome might have been evicted became a dead letter.
Two testers (models) then moved or killed a node during a burst of effects. Up to 12,018 of 120,000 creations that had never arrived became letters that could not be replayed.
That needs no deletion, so it was worse, and the change was undone (`effectThatWaitsBehindManyCreationsApplies` fails with it).

**Fix.** The directory keeps a hash of the effect and the name for each mailbox that an effect has created, while it exists and for 16,384 later deletions of such mailboxes (`EffectCreations`).
A repeat that matches succeeds and creates nothing. The evidence is only positive, so no creation can be lost. Tests: `LateCreationTest.repeatedEffectCreatesNothingAfterTheEvictionOfItsOutcome`,
also while the mailbox exists, and `DirectoryStateTest.effectIsKnownAfterManyCreationsAndSnapshots`. The tables take about 50 bytes for each such mailbox and up to 0.5 MB for each directory replica, by their layout.

**Still open.** The mailbox comes back if 16,384 creations and 16,384 such deletions in its directory shard all precede the repeat (`DirectoryStateTest.effectIsKnownAfterManyCreationsAndDeletions`, an expected failure).
Once its evidence is evicted, a repeat looks like a first attempt that waited as long. Refusing both is the failed attempt, limited to busier clusters. An exact answer needs each source to release its
evidence after it has committed the result. That was not built.

## 1,000 batches

This bound needs no fix. Sequence numbers keep a saved message from applying twice, however old its copy is (`DeliveryFaultsTest.copyOfASavedBatchIsIgnoredAfterItsResponseIsEvicted`).
The retained responses only keep a copy of a refused batch from being accepted. A copy exists only if the sender has transmitted the batch twice, because neither TCP nor a relaying node repeats a frame.
That sender reports the outcome `unknown` (`AppendBatch.deliverResponse`), which holds whether or not the copy is accepted.
