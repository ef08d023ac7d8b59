# A dead letter of a delete could not be replayed

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | After `DEAD_LETTERS`, `setParams` and `replayDeadLetters` threw, because the group was gone. |
| Cause | A deletion began to detach the groups at once. |
| Fix | The caller waits for the backlog before it deletes. A deletion that has begun detaches the groups only when no dead letter needs them (`DeletionDrain`). |
| Test | `IncompleteOperationTest.letterThatArisesDuringADeleteCanBeReplayed` |
| Cost | In a mailbox that deletes itself, `onDetach` waits until skipped messages are replayed or deleted, and until no other group is suspended. |

A deletion that began on 0.5.0 had already set the detach offsets. The upgrade clears those of the groups that are still attached, and lets the deletion drain
(`DetachRepair`, `GroupLifecycleTest.letterThatArisesDuringADeletionOfFormat2CanBeReplayed`). A group that 0.5.0 has removed cannot return.
