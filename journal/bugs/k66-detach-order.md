# A bulk delete did not know the targets of onDetach

| | |
|---|---|
| Found by | The manual listed it. |
| Symptom | In a chain of three mailboxes whose `onDetach` makes the first send to the next, the delete threw `DEAD_LETTERS`. |
| Cause | The order followed earlier sends and a guess at each mailbox's depth. |
| Fix | If several selected mailboxes have `onDetach`, the leader runs each once and rolls it back (`DetachPreview`). A mailbox goes before its handler's targets, and before all that those have sent to. A mailbox that receives more is previewed again. |
| Test | `StagedDeletionTest.bulkDeleteDeliversTheFirstSendOfOneDetachHandlerToAnother`, `coordinatorOutlastsTheDetachHandlersOfItsWorkers` and `previewOfOnDetachLeavesNoTrace` |
| Cost | Such a handler runs at least twice, and its group reloads its briefcase. A Java handler that acts outside `ctx` does so twice. |

The preview is an ordinary task of the scheduler, so lanes, timeouts and heap limits apply. A worker of its own would have needed all of them again.
One that fails reports no target, and counts as no attempt.

Two mailboxes whose `onDetach` send to each other were deleted together, and refused each other's message. One now goes first, so the call succeeds if the other's handler
skips a peer that has left (`bulkDeleteSucceedsIfDetachHandlersSendOnlyToPeersThatHaveNotLeft`). Refusing such a cycle before the first stage was rejected, because the preview cannot tell this case from the next.

No order exists if two `onDetach` handlers always send to each other: each must handle the other's message before its own `onDetach`. A handler that chooses its target
by chance or by the clock can also differ from its preview. The call then throws `DEAD_LETTERS`, and the message stays as a dead letter.
`StagedDeletionTest.bulkDeleteSucceedsIfTwoDetachHandlersSendToEachOther` shows the first case, and is expected to fail.
