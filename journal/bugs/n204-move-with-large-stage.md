# N204: a moved mailbox with a large stage had no owner

**Found by** two testers (models). A mailbox with a stage of 36% of the heap departed and never arrived, and could not be deleted.

**Cause.** A reservation had no size, and the stage is copied after the departure. Beyond 256 MiB the destination refused chunks for a shortage that the partial copy itself caused.

**Fix.** The reservation has the mailbox's size, and every replica charges it. A mailbox that outgrows it asks again in a round. After the departure, no chunk is refused for lack of heap, so a move that 0.7.0 has left stuck can end.
Concurrent reservations needed [a second fix](n438-concurrent-arrivals.md).

**That was not enough.** The script held twice, and then failed in four of four runs on overloaded cores. The copy of 475 MiB caused full collections of up to 2 s, each election restarted it, and its discarded part was the next garbage.
A move is now also refused if its stage exceeds a 16th of the heap and 32 MiB. Resuming the copy under a new leader would be the real cure, but needs identical chunks from every replica. Copying the stage in rounds would remove the limit.

**Test.** `MoveReservationTest`. No test has a remainder above 256 MiB.

**Cost.** Three new stored fields. On three nodes, a mailbox above about 30% of the heap cannot move, because each node would hold it twice. Neither can one with a large stage, until that is released. A refusal takes 1 s.
