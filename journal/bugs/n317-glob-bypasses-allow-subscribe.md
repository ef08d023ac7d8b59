# N317: a device script with a glob bypassed `allowSubscribe`

- **Found by:** a tester (a model), on node processes.
- **Symptom:** It read a mailbox whose controller refused the same token over HTTP.
- **Cause:** A device cannot list names, so it opened nothing, and the leader leased the existing cursors without a check.
- **Fix:** A reader whose opening has left out mailboxes says so, and the leader asks the controllers before it grants that reader a lease (`ReaderAdmission`). A refused mailbox is offered, so that `poll` reports it, and is checked again every 10 s.
- **Rejected:** Checking all readers. A later veto would stop those that a controller had allowed at their opening, unlike a plain subscription.
- **Limit:** As with a plain subscription, a modified client that skips the opening is bound only by its token and the cursor's owner.
- **Test:** `ExclusiveSubscriptionTest.deviceWithAGlobGetsNoLeaseWhileAControllerRefuses`.
