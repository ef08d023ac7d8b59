# A source discarded the only copy of a departed mailbox

**Found by.** A tester (a model), on real processes.

**Symptom.** After a forced recovery of a move's destination, every mailbox that was departing was gone.

**Cause.** The destination gave one answer for a consumed reservation and for one that it had never heard of.

**Fix.** A recovered shard discards its reservations, and records their ids and all that the lost history may have used. Chunks
for those get `ReservationLost`. The source asks the directory whether the mailbox has moved on or was deleted. If not, the
destination grants the same id again, once, and the copy starts over. The arrival then skips identifiers as a recovery does.

A source that has waited over 5 s for the directory asks the destination again before it releases its copy, because the arrival may
have been lost meanwhile (`mailboxArrivesAgainIfItsSourceWasWaitingForTheDirectory`).

**Rejected.** Returning the mailbox to the source needs an abort after the departure, and invalidates the hints that senders hold.

**Test.** `LostHistoryTest.departedMailboxArrivesIfItsReservationWasLost`. `departedMailboxDoesNotArriveAgainAfterItsDeletion`
guards the fix, and passed before it.

**Cost.** Moves to a recovered shard that had not departed are aborted.
