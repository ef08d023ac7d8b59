# A failed bulk delete removed later stages

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | The middle stage of a pipeline was suspended. The delete threw, but the last stage was gone, and 50 outputs became dead letters. |
| Cause | Idle mailboxes were deleted together, and a suspended one counted as idle. |
| Fix | A suspended group or a dead letter fails the wait that precedes a stage. Stages always follow the known routes, also after a cycle. |
| Test | `IncompleteOperationTest.failedBulkDeleteKeepsTheLaterStages` and `vetoedBulkDeleteKeepsTheLaterStages` |
| Cost | An idle chain takes one stage per mailbox. One suspended group keeps all selected mailboxes. |

The order alone is not enough: a group that fails at its first message has no route yet. Another tester found that a destination with `onDetach`
went before its suspended source (N93). The same wait prevents that.

The first fix missed unread messages: the call deleted the earlier stages, and then threw `UNREAD_MESSAGES`. One more round now checks all
mailboxes before the first stage (`StagedDeletionTest.unreadMessageFailsABulkDeleteBeforeItsFirstStage`). It waits for a subscriber whose offset
changes within 2 s. A message that arrives after that round, such as one from an `onDetach`, can still fail a later stage.

That round caused a regression, which a tester (a model) found. If an `onDetach` deleted another selected mailbox with `force`,
an unread message there failed the call, which succeeded in 0.5.0. Omitting the check for such selections would have brought the partial delete back.
The call now [previews those handlers](k66-detach-order.md) after it has found an unread message, and excuses the mailboxes that they discard
(`StagedDeletionTest.bulkDeleteSucceedsIfOnDetachDiscardsTheUnreadMessages`). It still waits 2 s for a subscriber first.
