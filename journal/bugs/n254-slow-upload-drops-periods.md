# N254: a slow start of an upload dropped periods

**Found by** a tester (a model). 510 of 2,499 periods ran.

**Cause.** Lateness grows while a group waits for old readings, which `TimerPace` took for overload.

**Fix.** A reading that was accepted after the last task shows that the group has waited, and resets the count.

**Test.** `LongTimeSpanTest.slowStartOfAnUploadDropsNoPeriod`.
