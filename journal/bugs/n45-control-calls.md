# Five calls that did not do what they said

A tester (a model) found them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An item of `createMailboxes` with its own `groups` lost the default `params`. | The three group options had one default. | Each has its own. | `scenarios/mailboxes.js` |
| After a failed migration, a return to the running code migrated again. | The replacement was compared only with the pending code. | It keeps the briefcase. | `GroupLifecycleTest.returnToTheRunningCodeDoesNotMigrateAgain` |
| A failed `detachGroup` cancelled a completed `ctx.detachGroup`. | The group did not record the effect. | It does, and the call's outcome is `unknown`. | `GroupLifecycleTest.failedDetachKeepsThatOfAnEffect` |
| `ctx.deleteMailbox` of an unknown name succeeded. | Each `MAILBOX_NOT_FOUND` was taken for the result of an earlier attempt. | That holds only once the target's id is committed. | `IncompleteOperationTest.deleteEffectOnAnUnknownNameIsADeadLetter` |
| In the console, `const a = await 85, b = 5` set `a` to 5. | A regular expression split the declaration. | `TopLevelAwait` parses the input, and turns its declarations into global ones. | `ConsoleTest.inputWithAwaitKeepsAllItsDeclarations` |

A second tester (a model) found faults in the last two fixes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A bulk delete failed if a parent's `onDetach` deleted a child of an earlier stage. A second `ctx.deleteMailbox` was a dead letter. Both were regressions. | A deleted name was taken for an unknown one. | The effect succeeds if its source is being deleted, or if the name has a tombstone. Each directory shard now also keeps the last 4,096 tombstones without destinations. | `StagedDeletionTest.detachHandlerCanDeleteAChildOfAnEarlierStage` and `deleteEffectCanBeRepeated` |
| The console rejected `const x = await (1)` and `await [1]`. After `let x; await 0`, `x` kept its earlier value. | Outside a function, `await` is a valid variable name, and that reading was preferred. A `let` without a value became no assignment. | The parser decides whether an input has the operator, and such a `let` assigns `undefined`. | `ConsoleTest.awaitIsAnOperatorBeforeAnyOperand` |
