# `sendMessage` bypassed a new `allowSender` veto

- **Found by:** a tester (a model).
- **Symptom:** After `setController`, `sendMessage` kept succeeding for each mailbox to which the client had sent before.
- **Cause:** The hook runs when a channel opens, and `sendMessage` keeps one that its caller cannot see or close.
- **Fix:** A client's own `setController` makes it open each idle channel again before the next message. For other clients' changes, it repeats the opening after a message, at most once a second.
- **Test:** `MailboxOperationsTest.newVetoReachesTheOpenChannelOfSendMessage`.
- **Cost:** Up to one more log entry and hook call a second for each mailbox that gets such messages.
- **Regression:** The first fix replaced those channels, which changed the sender's name and numbering. A tester (a model) got a false alarm from a watchdog per sender.
  Test: `sendMessageKeepsItsSenderAndNumberingAfterSetController`.
  The second kept both but replaced the `SendChannel`, which forgot the time of its last message, so a blocked `flush` looked like a silence. The channel now repeats its opening in place.
  Test: `SenderTest.blockedFlushAfterSetControllerIsNoSilenceOfSendMessage`.
- **Limit:** After another client's change, the next message, or those of one second, still pass. A check before each message would make it wait for the
  catalog's lease, and for 250 ms in a cut-off site. That was not built.
  `MailboxOperationsTest.newVetoOfAnotherClientRefusesTheNextMessage` is expected to fail.
