# N267: a later block shifted a replayed alarm

**Found by** a tester (a model). The live alarm came 2 s after the last heartbeat, and the replayed one later by a whole block that began after it.

**Cause.** That of [N243](n243-later-block-hides-silence.md). The history of a mailbox without a live timer has no tick before the postponement.

**Fix.** The postponement now brings its own tick. For Python's senders and behind a relay the start is unknown, and the shift remains.

**Test.** `BlockIntervalTest.groupWithABacklogRunsTheTimerAtItsTimeBeforeTheBlock`.
