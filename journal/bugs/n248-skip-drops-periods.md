# N248: one skipped expiration discarded all later periods

**Found by** a tester (a model). `onTimer` threw in period 2 of an upload, and periods 3 to 19 never ran.

**Cause.** After a skip, the next period counted from the present, unless the group was replaying.

**Fix.** It always counts from the skipped one. After 16 skips in a row a period lasts at least 100 ms, because a skip takes several commits and would starve the group's messages.

**Test.** `LongTimeSpanTest.skippedPeriodCostsNoOtherPeriod`.
