# Open limits of deletes, retention and reruns

The manual listed these. No fix was built, for the reasons below. The tests are expected failures, in `LifecycleLimitsTest` unless named.

| Id | Limit | Why it stays |
|---|---|---|
| K5 | A first group misses acknowledged messages above 1 MiB, and the attach reports their number. | Nothing tells a mailbox that a group will come. Keeping all would fill each mailbox that has only subscribers, and then refuse its senders. Any finite bound has this effect. |
| K33 | A cycle stops when all its backlogs and outboxes are full. | Mailboxes handle messages in order, so a cycle that doubles a message of 150 kB ten times holds 150 MB at once. Limits of 48 MiB cannot hold that, and a message must not be dropped. A cycle that only forwards [is fixed](k49-outbox-limit.md). |
| K67 | A rerun of a script throws at a second detach, or at the attach of replaced code. | The cluster cannot tell a rerun from a wrong group name or outdated code, for which success would be a wrong answer. |
| K27 | A repeated create of a mailbox of format 1 can be judged wrongly (`GroupLifecycleTest`). | Format 1 stored no creation, so two mailboxes with different creations can have the same state. |

K66 is fixed by [a preview of `onDetach`](k66-detach-order.md). The dead letter of a stalled delete effect now has `inDoubt`, because its deletion continues
(`DeleteEffectTest.stalledDeletionBecomesADeadLetter`). The effect cannot wait forever, because two mailboxes may delete each other.

K57 is open too, and was not attempted (`MoveFailoverTest.callSucceedsIfAnotherMachineOfTheSiteIsAlive`): a move to a site fails with `MOVE_ABORTED`
if its destination fails over to another site. A second move would run `onArrival` twice for one call.
