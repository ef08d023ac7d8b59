# N253: a watchdog above 20 minutes counted blocked time as a silence

**Found by** a tester (a model). A call that was blocked for 25 s just before the deadline raised an unmarked alarm.

**Cause.** The owner ignored the blocked time of a channel that had been idle for 20 minutes, so that a console's waits cost its old mailboxes nothing.

**Fix.** That limit counts from the delay of the next timer, or the shortest one downstream.

**Test.** `LongTimeSpanTest.blockedTimeDoesNotCountForALongWatchdog`.

**Limit.** A relay knows only the shortest delay downstream, and misses a long watchdog beside a short one.
