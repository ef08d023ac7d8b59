# A failed transitive wait omitted mailboxes

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | After a timeout, a selected mailbox was in none of `succeeded`, `failed` and `unknown`. |
| Cause | The error described only the last round, and had no lists between two rounds. |
| Fix | The mailboxes of earlier rounds are `failed`, because what they have caused is not known to be handled. |
| Test | `IncompleteOperationTest.timedOutTransitiveWaitListsTheMailboxesOfEarlierRounds` |
| Cost | None |

Another tester (a model) found that the mailboxes of the failing round were still `succeeded`, although no round had followed their effects.
Those with destinations are now `failed` too (`failedTransitiveWaitSucceedsOnlyForMailboxesWithoutDestinations`).
