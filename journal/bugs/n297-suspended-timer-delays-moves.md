# N297: a suspended group's overdue timer delayed each move by 16 s

**Found by** a tester (a model). Only the first move of such a mailbox was fast.

**Cause.** A move waits for a timer that earlier moves have starved, and a suspended group's timer looked like one.

**Fix.** `TimerDriver.isStarved` omits suspended groups.

**Test.** `RelayedVerdictTest.overdueTimerOfASuspendedGroupDelaysNoMove`.
