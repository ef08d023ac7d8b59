# Open limits of deletes, retention and reruns

The manual listed these. They stay, for the reasons below. The tests are expected failures, in `LifecycleLimitsTest` unless named.

| Id | Limit | Why it stays |
|---|---|---|
| K33 | A cycle stops when all its backlogs and outboxes are full. | Mailboxes handle messages in order, so a cycle that doubles a message of 150 kB ten times holds 150 MB at once. Limits of 48 MiB cannot hold that, and a message must not be dropped. A cycle that only forwards [is fixed](k49-outbox-limit.md). |
| K67 | A rerun of a script throws at a second detach, or at the attach of replaced code. | The cluster cannot tell a rerun from a wrong group name or outdated code, for which success would be a wrong answer. |
| K27 | A repeated create of a mailbox of format 1 can be judged wrongly (`GroupLifecycleTest`). | Format 1 stored no creation, so two mailboxes with different creations can have the same state. |

K5 now [fails the attach](k5-first-group.md). K66 is fixed by [a preview of `onDetach`](k66-detach-order.md). The dead letter of a stalled delete effect now has `inDoubt`, because its deletion continues
(`DeleteEffectTest.stalledDeletionBecomesADeadLetter`). The effect cannot wait forever, because two mailboxes may delete each other.

## Attempts in code

Each made its expected-failure test pass, and was undone.

| Id | Attempt | Result |
|---|---|---|
| K67 | A detach succeeds if the mailbox has had a group and the name is not attached. | It has no briefcase to return, so a rerun reads `null` as its result, and a misspelt name succeeds while the real group keeps running. |
| K39 | A move effect that takes over 8 s becomes a dead letter. | `MoveFaultsTest.moveByAHandlerIsRetriedAfterItsDestinationStalls` failed: a move that only a stall delays is reported as undelivered. |
| K57 | A move effect to a full disk is repeated three times, 10 s apart. | Three such moves delayed the group's later sends by 126 s instead of 3 s, and still became dead letters. Waiting without a limit would stop the sends for good. |
| K61 | A wait ignores merged tombstones for a glob that is no prefix. | `transitiveWaitPassesThroughAnEvictedTombstone` failed: the wait returned before the verdicts were handled. |
| N19 | The pause of a bulk delete does not expire. | `pauseOfADeadCallerExpires` and `WatchdogPathTest.relayThatAKilledBulkDeleteHasPausedRaisesNoAlarm` failed: Ctrl-C of a script stops the selected mailboxes for good. |

The expected-failure test of K61 had failed in its set-up, because a tombstone without destinations is not evicted. It now reaches its assertion.

## Tests that contradict the manual

| Id | Test | Contradiction |
|---|---|---|
| K67 | `detachCanBeRepeated` | The manual promises `GROUP_NOT_FOUND`, and tells scripts to catch it. A success would have to return the final briefcase, and so keep every detached one for ever. |
| K39 | `IneligibleNodeTest.moveToASlowMachineDoesNotDelayLaterEffects` | A move effect is promised to delay its group's later effects. Failing it within 10 s would make a dead letter of a move that a short stall only delays (`MoveFailoverTest.falseFailoverOfTheDestinationOnlyDelaysTheCall` requires that wait of a call). Other groups' control effects [no longer wait](k52-slow-control-effect.md). |
| K61 | `TombstoneEvictionTest.transitiveWaitIgnoresAnUnrelatedMailboxWithTheSamePrefix` | Whether an evicted name matched a glob is known only to a directory that remembers all deleted names. With bounded memory, the wait must cover too much or too little, and too little would be a wrong answer. |
