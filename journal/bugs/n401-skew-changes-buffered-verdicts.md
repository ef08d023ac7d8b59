# N401: skewed node clocks changed the verdicts of buffered devices

**Found by** the simulator's check against true send times: missed alarms, and `'blockedClient'` without any block.

**Cause.** Supplied times are aligned with the leader's wall clock. After a move or failover to a node that is ahead, that either lowered the channel's offset, which shortened a gap, or stepped the mailbox's clock, so that live senders seemed to have stood still.

**Fix.** A lead of up to 10 s never changes such an offset, and steps the clock only if no live input could tell a skew from an outage.

**Test.** `LongTimeSpanTest.moveToANodeWhoseClockIsAheadChangesNoVerdictOfABufferedDevice`.

**Cost.** If the only live input is dead during a short outage, uploads wait for the length of that outage afterwards.
