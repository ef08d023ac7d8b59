# A forced delete left a handled send as a dead letter

| | |
|---|---|
| Found by | The manual listed it. |
| Symptom | In the simulator, a send was handled and also became a dead letter with `inDoubt`. |
| Cause | A forced delete freed the name if a source had not answered for 3 s, so that source never learned what was accepted. |
| Fix | It waits like any other delete. `AtomicCommitChecker` no longer excuses such a letter. |
| Test | `DeletionTest.forcedDeleteKeepsTheNameUntilAnUnreachableSourceKnowsWhatWasAccepted`, which replaces a test that required the letter |
| Cost | While a source's shard is unavailable, the mailbox is gone but its name stays taken, and the call can time out. |

A change whose answer is lost before its mailbox is deleted still fails with the outcome `unknown`, which is true.
