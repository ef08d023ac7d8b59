# K43: The shared token could fence an operator's sender

- **Found by:** an earlier check by a model.
- **Symptom:** A running sender of the operator got `SENDER_FENCED`, and a device could use its next sequences.
- **Cause:** The shared token could take any open name of an operator, so that a killed test would not lock a device out.
- **Fix:** It now takes the name only if the leader logs that the sender is abandoned. The leader asks the sender's client, as it does for timers. A client that is gone
  releases the name. One that does not know the channel, as with plain HTTP, keeps it until it has been idle for two sweeps. Earlier log entries keep the old rule.
- **Tests:** `DeviceTokenTest.sharedTokenCannotFenceAnOpenSenderOfTheOperator`, and two tests in `SenderNameTest`. `ChannelApplierTest` has the case again that it had dropped (K75).
  Two of its tests relied on the old rule, and now name the operator's generation as abandoned.
  So did two scenarios: one now expects the refusal and then fences with an operator, and the other gives each role its own sender name.
- **Gap:** A tester (a model) opened the name on a second mailbox. The operator's later open there got `SENDER_FENCED`, which ends all its channels. It now gets `UNAUTHORIZED`
  (`sharedTokenCannotFenceAnOperatorThroughASecondMailbox`), and three tests expect that code instead.
- **Gap:** Another tester (a model) restarted the node that had passed on an operator's HTTP message, which counted as the end of the operator's client. A gateway is no longer
  asked (`endOfAGatewayDoesNotReleaseTheNameOfAnOperator`).
- **Cost:** A device gets `UNAUTHORIZED` while an operator uses its name. After a killed script, its open waits up to 6 s. After a test with `curl` and no `DELETE`, it is refused for up to 3 minutes.
- **Failed attempt:** Refusing the shared token outright was [tried earlier](../design/owners-and-tokens.md), and locked devices out for 7 days.
- **Limit:** Holders of one token name look the same to a node, and so can act as each other. A name that passes to another token keeps its numbering, which a device
  needs when it changes from the shared token to its own. Revoking the shared token ends both.
  `DeviceTokenTest.secondTokenOfOneNameCannotFenceTheFirst` is expected to fail. A fix would end rotation, in which a new token of the same name continues a sender.
