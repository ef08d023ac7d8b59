# N204: a moved mailbox with a large stage had no owner

**Found by** two testers (models). A mailbox with a stage of 36% of the heap departed and never arrived, and could not be deleted.

**Cause.** A reservation had no size, and the stage is copied after the departure. Beyond 256 MiB the destination refused chunks for a shortage that the partial copy itself caused.

**Fix.** The reservation has the mailbox's size, and every replica charges it. A mailbox that outgrows it asks again in a round. After the departure, no chunk is refused for lack of heap, so a move that 0.7.0 has left stuck can end.
Concurrent reservations needed [a second fix](n438-concurrent-arrivals.md).

**Test.** `MoveReservationTest`. No test has a remainder above 256 MiB.

**Cost.** Three new stored fields. On three nodes, a mailbox above about 30% of the heap cannot move, because each node would hold it twice. A refusal takes 1 s.
