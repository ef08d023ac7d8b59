# N446: another sender's block hid the silence of a device that had closed

**Found by** a tester (a model), in the fix of [N287](n287-closed-sender-stalls-other-site.md). A console waited for handlers while a device was silent between two of its senders.

**Cause.** After the close the console was the only input, whose blocked time postpones every timer. Unnamed senders and those of an operator had always had this effect.

**Fix.** A block counts as that of one among several senders while another sender's timer may be pending: for the shortest delay after its last message, while a closed device's timer is committed, and in a relay for an hour (`ClosedSenders`).
Counting every closed device for a day, as first tried, marked the alarms of its successor.

**Test.** `BlockIntervalTest.blockOfTheRemainingSenderHidesNoSilenceOfAClosedOne`.
