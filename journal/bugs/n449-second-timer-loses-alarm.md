# N449: with a second, shorter timer, a block still hid a closed sender's silence

**Found by** a tester (a model), in the fix of [N446](n446-closed-device-loses-alarm.md).

**Cause.** That fix looked beyond the shortest delay only for a device's token, and not for repeating timers.

**Fix.** It looks for any committed timer of a closed sender that has a device's token or has sent more than one message.

**Test.** `BlockIntervalTest.blockOfTheRemainingSenderHidesNoSilenceOfAClosedOne`.

**Limit.** A mailbox forgets a closed unnamed sender after about two minutes, and a relay any other after an hour. A longer watchdog of such a sender is then postponed by the blocks of the only remaining one.
