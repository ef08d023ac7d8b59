# N251: a sender with a relay's name caused an unmarked false alarm

**Found by** a tester (a model). A device and its mailbox were both named `rig-17`.

**Cause.** The stage knew senders only by name, so the client's staged message counted as a promise of the relay.

**Fix.** A staged event records whether a client or a mailbox has sent it. Those of format 4 count for both, which keeps their order.

**Test.** `RelayedVerdictTest.senderWithTheNameOfARelayDoesNotStandInForIt`.

**Limit.** A stored message has only the name, so a block of one still postpones the other's timers too, with `'blockedClient'`.
