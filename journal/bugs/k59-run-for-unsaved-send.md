# K59: A run for a send that failed left traces

| | |
|---|---|
| Found by | An earlier check by a model |
| Symptom | A Java handler acted outside `ctx` for a message that was never saved. A discarded run opened a channel, which `allowSender` saw. |
| Cause | Handlers start on [predicted messages](../design/predicted-messages.md), and a mailbox's first send opened its channel while the commit was replicated. |
| Fix | A mailbox with a Java group gets no predictions. A channel opens after the commit. |
| Test | `SenderNameTest.javaHandlerDoesNotRunForASendThatIsFenced`, `discardedRunOpensNoChannel` |
| Cost | One more log entry in series for the outputs of such a mailbox, and for the first send of any mailbox |

A JavaScript handler still runs early. It can act only through `ctx`, so nobody can observe a run that does not commit. The first test used a JavaScript group and read the simulator's list of runs. It now uses a Java group.
