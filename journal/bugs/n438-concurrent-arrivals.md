# N438: concurrent moves reserved the same free heap

**Found by** a tester (a model) who attacked the fix of [N204](n204-move-with-large-stage.md). Three mailboxes with stages moved to the three machines of a site, whose accounts then exceeded their heaps.

**Cause.** Each leader decided before the others' reservations had applied on its node.

**Failed attempt.** One more round before the departure, which the destination could refuse. Followers apply lazily, so all three rounds still passed.

**Fix.** Unless eight such reservations would fit, the destination answers only after 1 s and a second check. It cannot cancel a refused reservation itself, because a copy of the request may have been granted. It asks the source soon instead.

**Test.** `MoveReservationTest.leadersThatReserveTheSameFreeHeapDoNotAllAcceptTheirMailboxes`.

**Cost.** Such a move takes 1 s longer, and moves that conflict can all be refused.
