# Bugs that the simulator found

A seed reproduces its bug only on the code of that time. None of these lost or reordered an acknowledged message.

| # | Seeds | Symptom | Cause | Fix |
|---|---|---|---|---|
| 1 | 72, 70, 41 (a third of all) | Workers kept the briefcases of deleted and departed mailboxes. | Removing a group queued the unload, and on an idle shard nothing submitted it. | Removal requests a dispatch. |
| 2 | 102 | A shard had no leader for good after one machine was lost and one process was killed. | A learner reported the end of its recovery before that was durable. It was promoted beside a dead voter, restarted as recovering, and waited for that voter. | The report waits for the disk and the watermark. |
| 3 | 107, 106, 526 (0.4%) | A shard kept four voters, one of them dead, and was never repaired. | A replica was moving between two nodes of one machine. The choice of the surplus voter counted the dead node's machine as a failure domain. | See 5. |
| 4 | 909, 1629, 175 | A learner that could not be promoted blocked the repair of a dead voter. | The same kind of relocation had started while a voter was silent. | See 5. Relocation no longer blocks repair. |
| 5 | 6723, 6524 (2 in 8,000) | The loss of one machine ended a shard's quorum for good (P4). | During a relocation within a machine, that machine held two of four voters. No single-step membership change is safe there. | Such a move goes through another machine, or does not happen. Joint quorums replaced this later; see [placement](../design/placement.md). |
| 6 | 912, 1396 | A handler's send became a dead letter although its destination existed (P5). | An outbox channel that had accepted nothing expired while a full backlog refused its first message. | If the destination's mailbox id still exists, the route opens a new channel. |
| 7 | 4093, 5814, 8207 (3 in 8,000) | An outbox never drained. | Its first effect attached a group whose namesake was detaching, and that group was paused at the outbox limit. | A detaching group is not paused while an attach is the outbox's next effect. |
| 8 | 2093 (1 in 8,000) | One `ctx.createMailbox` created its mailbox twice (P3). | The mailbox was deleted between the effect and its repetition by a new leader. | The directory remembers the effect's request id. |
| 9 | 85647 | `drain` succeeded while the machine was still a voter. | The report of its promotion was lost, and `drain` trusted the catalog. | `drain` also asks the replicas. The first fix asked for reports without replicas and changed nothing; only a replay on the old code showed that. |
| 10 | 88090 | A shard on a slow link never caught up. | The leader logged every retransmission of a batch that was still pending, faster than the link could replicate. | It ignores those retransmissions. |
| 11 | 95392 | A sender advanced by a few messages every 2 s. | Its backoff after `BACKLOG_FULL` kept growing although each attempt was accepted in part. | Progress restarts the backoff. |
| 12 | 97169 | `recover` never started. | The catalog lost its quorum before any surviving node had the topology. | A node without one reads its own catalog replica. |
| 13 | 60872 | A new node's shard never started, and a drain never ended. | Its owner kept choosing a draining follower, which the catalog refuses. | Leaving nodes are no candidates. |
| 14 | 61382 | `recover` never started. | The only seed left had an empty disk, and asked only seeds for the topology. | It also asks the catalog's voters. |
| 15 | 96157 | One disk was lost and another machine rebooted. The leader appended the removal of the rebooted voter, and no replica could be elected, even after `recover --trust-disks`. | A late duplicate of a response made the lost voter look alive 2.7 s after its death. But any removal that leaves two voters has this risk. | A voter is removed only after its successor votes. Duplicates no longer count as responses. |
| 16 | 87, 335, 487 (0.5%, once machines could be destroyed during other faults) | `recover --trust-disks` did not revive a shard. | The rebooted replica had an answer from the leader before that was lost, and kept waiting for its uncommitted entries. | Trusting a disk drops the answers of silent peers. |
| 17 | 28058, 86341 | A healthy message became a dead letter (P1). | Runs that failed only because the node was short of heap counted as attempts. | During a shortage, a group that would skip waits instead. |
| 18 | 28868 | A group with a long backlog never committed. | Each preemption discarded the task's completed runs, and the next task was as long. | A preemption halves the next task. |
| 19 | 60147, 95227 | One `createMailbox` call created its mailbox twice, with another client's deletion in between. | After `TIMEOUT`, or a refusal of a retransmission, the client tried again with a new token. | A copy of an applied request passes admission, and a retry for a reserved name only waits. |
| 20 | 79259 | A new node did not join for five minutes. | Two of three seeds were gone, and each of its rare probes chose a seed at random. | It calls the seeds in turn. |
| 21 | 9203 | Two senders to a full backlog did not finish in five minutes on a slow link. | Each retry put 16 KiB into the log, of which two messages were accepted. | A channel's window shrinks with each such refusal, and grows with each saved run. |

Bugs 9 to 14 each occurred once in more than 80,000 seeds. With one fix reverted, its scripted test fails:

| # | Test | Failure without the fix |
|---|---|---|
| 9 | `StaleCatalogTest.drainWaitsForAVoterWhosePromotionWasNotReported` | The drained machine still votes in four shards. |
| 10 | `DeliveryFaultsTest.retransmissionsOfAPendingBatchAreNotLogged` | One batch makes two entries. |
| 11 | `BackoffTest` | 60 messages take 26 s; the limit is 3 s. |
| 12 | `StaleCatalogTest.recoveryStartsAlthoughNoNodeHasCachedTheTopology` | `recover` times out. |
| 13 | `StaleCatalogTest.newShardAvoidsADrainingFollower` | `drain` times out. |
| 14 | `StaleCatalogTest.recoveryStartsAlthoughTheOnlySeedHasAnEmptyDisk` | `recover` times out. |
| 15 | `MembershipFaultsTest` | 10 of 27 cases fail if a silent voter is removed first, and 3 without joint quorums. |
| 16 | `RestartRuleTest.trustedDiskDoesNotWaitForTheUncommittedEntriesOfALostLeader` | Nothing commits. |
| 18 | `PreemptionTest` | `waitUntilHandled` times out. |
| 19 | `CreateRetryTest.retryAfterTheDirectorysTimeoutDoesNotRecreateADeletedMailbox` | The deleted mailbox exists again. |
| 20 | `SeedProbeTest` | The probes do not cycle through the seeds. |

Two more came from writing down the fault model, before the first run:

- Replacing a live voter as remove, then promote passes through two voters, where the loss of one machine is final. The
  order is now promote, then remove. Bug 5 is the case that this advice missed.
- A late duplicate of a client's create request could bring a deleted mailbox back. Creates now carry a token.

Seed 1001202 destroyed a machine half a second after it had joined. Its shard never had a leader, and two empty replicas
kept waiting for it. That lasts until the machine is drained, as documented for a lost machine, so the simulated operator
drains it in exactly that case. The first version drained every machine that was not serving when it was destroyed, which
could have hidden a failure of automatic repair.

A run of 5,500 seeds with mostly two nodes per machine and three times as many lost machines and drains had one stall. A
node was down while its new shard started, and one of the other two voters was then destroyed. An empty replica cannot rule
out a rolled-back disk, so it rightly waits for `recover --trust-disks`. The simulated operator now runs it in that case.

Two of the first 100,000 seeds with checkpoints failed, both through gaps in the model. In 1072772 a refused timer was one of a group's three
failed attempts, and the checker counted only exceptions. In 1004869 the fsync that ended a voter's first recovery failed after another voter
was lost. That is the case above, which the simulated operator had recognized only by a term of 0.

## Format 2 and predicted messages

17 of 100,000 seeds failed at 0cc976fe, and 3 of another 100,000 at 55e8380b. The next section has those three. These were fixed, some from smaller runs:

| Seed | Cause |
|---|---|
| 10379 | A plan had an old address of the only spare, and the search skipped the topology's entry for the same node. |
| 204284 | A lane whose queue held only removed groups kept its worker. |
| 212856 | Without a catalog, `recover` did not reach a voter that the saved topology lacked. |
| Ten, such as 1014074 | A wait took a pause for unapplied effects for dead letters, and threw on their empty list. |
| 1085988 | A failed attempt on a predicted message counted for the next message at that offset. |
| 1092375, 1093849 | The checker was wrong: a recreated mailbox must refuse to delete letters that were listed for its predecessor. |

## Replay, params and rebalancing

With these in the workload, 20,400 seeds passed at 111bb35, 2 of 72,000 failed at 188f30f, and 12,000 passed at 980207a.

| Seed | Cause | Scripted test |
|---|---|---|
| 2064598 | An expired channel fenced nobody. One without messages was even removed. | `ChannelApplierTest` |
| 2004937, 2050789 | The directory's timeout response dropped `existed`, so a second create took the first one's reservation for its own. We had wrongly blamed the overlapping delete. | `CreateRetryTest` |
| 3116405 | `recover` looked for unlisted voters only. The missing one was a learner whose promotion was not committed. | None |
| 3118224 | Planning skipped a replay for another group, and the worker deferred the empty task. The group never committed, so the backlog stayed full. | `PreemptionTest` |

`MoveThrottlingTest` saw no throttling for 6 of seeds 1 to 30. `OutgoingMove` estimated the remainder from applied messages only, so a copy
looked convergent while the log held more, and that went into the pause. With the proposed bytes counted, all 30 seeds pass.

## A recovery that missed a relayed node

One seed in 46,000 never finished. The catalog listed a rebooted node at the address of its former copy, and had no quorum to correct that. `recover --trust-disks` got
that node's report through a relay, so it no longer searched for it, but sent its request directly. The request now takes the relay too (`LostLinkTest`).

## An early timer of a new group

One seed in 72,000 had a timer expire 397 ms early. A group that was attached just after a change of leader handled retained messages, and its first run was taken for one that the
failover had repeated. Only groups that were present and not suspended at the start of the term now count timers from the last message (`SilenceGateTest`).
