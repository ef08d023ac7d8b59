# Five calls that did not do what they said

A tester (a model) found them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An item of `createMailboxes` with its own `groups` lost the default `params`. | The three group options had one default. | Each has its own. | `scenarios/mailboxes.js` |
| After a failed migration, a return to the running code migrated again. | The replacement was compared only with the pending code. | It keeps the briefcase. | `GroupLifecycleTest.returnToTheRunningCodeDoesNotMigrateAgain` |
| A failed `detachGroup` cancelled a completed `ctx.detachGroup`. | The group did not record the effect. | It does, and the call's outcome is `unknown`. | `GroupLifecycleTest.failedDetachKeepsThatOfAnEffect` |
| `ctx.deleteMailbox` of an unknown name succeeded. | Each `MAILBOX_NOT_FOUND` was taken for the result of an earlier attempt. | That holds only once the target's id is committed. | `IncompleteOperationTest.deleteEffectOnAnUnknownNameIsADeadLetter` |
| In the console, `const a = await 85, b = 5` set `a` to 5. | A regular expression split the declaration. | `TopLevelAwait` parses the input, and turns its declarations into global ones. | `ConsoleTest.inputWithAwaitKeepsAllItsDeclarations` |
