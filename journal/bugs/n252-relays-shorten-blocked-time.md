# N252: relays shortened blocked time

**Found by** a tester (a model). A pause of 50 s raised an unmarked false alarm behind four relays.

**Cause.** Each relay passed on a 64th less, so that a lag ends in a cycle.

**Fix.** A lag can return only to a mailbox that has first had one from another input, so only such a mailbox shortens it (`firstLagChannelId`). Whether it is in a cycle is not replicated, and a busy cycle never asks.

**Test.** `RelayedVerdictTest.relaysPassOnAllOfALongBlock`.

**Limit.** A relay whose only input was replaced by another mailbox after a block shortens it as before.
