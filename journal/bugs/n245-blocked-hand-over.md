# N245: an outage during a hand-over raised an unmarked false alarm

**Found by** a tester (a model), with `handOver`, `close` and a new sender while two of three nodes were paused for 3 s.

**Cause.** Blocked time reached the owner only with the channel's next message or in an answer to a query. After the close there was neither.

**Fix.** `CloseChannel` and `HandOver` carry the blocked time, from Python too, and a closing channel answers queries until its close is saved. A call cannot report its own wait, so a hand-over, and the close after one,
is sent once more if it has waited. The owner cannot measure that wait itself: a leader with paused followers gives the entry its time before the outage.
It is repeated only once, because the calls of a bulk close delay each other.
The simulator then found a second case: a hand-over at the end of a long partition began the sorting at the mailbox's present, so the client's late messages ran its timer. It now begins at the client's last message.

**Test.** `ClosedSenderTest.outageDuringAHandOverOrTheCloseIsNoSilence`.

**Cost.** One more entry for a call that was blocked.
