# A stale copy served until the reconciliation

**Found by.** Known from earlier work.

**Symptom.** Until `recover --accept-data-loss` returned, a stale copy accepted messages and ran handlers.

**Cause.** A recovered shard served as soon as it had a leader.

**Fix.** It is now suspended until its mailboxes have been compared with the directory (`RecoveryServer`). A recovered directory
shard is suspended too: without that, one of 24 random seeds repeated a creation before the name was restored, and had two
mailboxes of that name.

**Regression.** A tester (a model) showed that an upgrade from 0.4.0 suspended every shard that had ever been recovered, because 0.4.0
did not record recoveries in the state. Only recovery numbers from 2^16, which earlier releases do not reach, suspend a shard now
(`RecoveryApplierTest`).

**Second fix: a shard is down.** The command used to resume the recovered shards without a comparison, and the next run discarded what a
stale copy had accepted meanwhile. Three rules replace that:

1. The reconciliation runs without the leaderless shards. A copy on a recovered shard whose directory shard or listed shard is among them becomes a
   `SuspendedCopy`. It does not serve, and `status` names it.
2. The catalog remembers the shards that missed the reconciliation, including those of a lost join. When one returns, `ReturningShards` has
   all data shards compare their copies again.
3. No comparison discards a copy that has accepted a message since its shard's recovery. It is suspended, and gets the name once the operator has
   read and deleted the listed mailbox and repeated the command.

**Rejected.** Keeping the whole shard suspended is simpler, but three adjacent machines that are lost take one shard with them for good, and two
recovered shards would never serve again.

**Wrong guess.** The first version of the new test destroyed the source right after the move, and the stale copy accepted a message. The directory
had not learned the move yet. That is the case of rule 3.

**Gaps that a tester (a model) found on real processes.** The first copy continued the channels that the stale one had used, so as many of its sends were dropped as duplicates. A route of a
recovered mailbox now changes to a channel of its own once it has read the old one (`sendsOfTheFirstCopyAreDeliveredAfterThoseOfAStaleOne`). And if the catalog was down too, nothing
compared the suspended copies again. Their leader now does (`mailboxResumesIfTheCatalogMissedTheRecovery`).

**Third fix: a second recovery.** Rule 3 counted only the messages since the shard's latest recovery, so another recovery made them look old, and they were discarded. A mailbox now stores the offset
of its last message. Reader offsets jump at each recovery, so the other copy has that offset exactly if its history includes the message. A copy that fails this check is suspended
(`LostJoinTest.messageThatAStaleCopyAcceptedSurvivesASecondRecoveryOfItsShard`). Counting from the first recovery instead was rejected: every later stale copy of that shard would then be kept, and the operator
told to delete the current one (`LostHistoryTest.staleCopyWhoseMessagesTheCurrentOneHasIsDiscardedAfterAnEarlierRecovery`).

**Fourth fix: the other copy is deleted.** That check needs the other copy. If the operator deleted it while the stale copy's shard was down, and then recovered that shard again, the deletion applied to both.
A copy that has accepted a message after an earlier recovery is now discarded for a deletion only if the directory remembers the deletion at this copy's location. Otherwise it gets its name back
(`IncompleteRecoveryTest.messageOfAStaleCopySurvivesTheDeletionOfTheListedCopyAndASecondRecovery`). So a second recovery can undo a lost deletion that followed a lost move, or that is not among the last 4,096.

**Replicas could disagree.** A tester (a model) noticed that replaying a recovery of 0.5.0 recorded its time, which a snapshot of 0.5.0 lacks. One replica could then discard a copy that another kept. Only entries
of format 3 record it now (`RecoveryApplierTest.replayedRecoveryOfFormat2DoesNotLetACopyBeDiscarded`). The time of the last message had the same fault, because a snapshot of 0.4.0 lacks it.
It now counts only for a message of format 3, and a shard without a recovery of that format keeps each copy that has had any event (`copyWithMessagesOfAnEarlierFormatIsKeptByEveryReplica`).

**What no fix can do.** Take two runs that differ only in an entry that two replicas stored while the third was down, and then destroy those two.
All surviving disks are equal in both runs, so every recovery acts alike in both:

- It cannot return a message that was accepted in that entry (`LostHistoryTest.messagesThatTheSurvivorLacksRemain`, an expected failure). No document
  promises that; the option's name says the opposite.
- If the entry is a departure that only stopped machines know of, the copy must serve as it does in the run without the move, or no mailbox could
  serve while any machine is missing. It is a second owner until those machines return. Rule 3 keeps its messages, but cannot merge two histories.

**On real processes.** A stale copy accepted a message while the other site was down. It was suspended after that site's return, and had both its messages after the deletion of the listed copy. The second recovery ran only in the simulator.

**Test.** `LostHistoryTest.staleCopyRunsNoHandler`, `IncompleteRecoveryTest`, and in `LostJoinTest` `mailboxOfAShardThatMissedTheReconciliationHasOneOwner` and
`messageThatAStaleCopyAcceptedSurvivesTheNextRecovery`.

**Cost.** An interrupted command leaves the recovered shards suspended until it is repeated, which `status` says. While a directory shard is down
during the command, its mailboxes on recovered shards wait for it. A mailbox cannot move to a shard that has a suspended copy of it.
