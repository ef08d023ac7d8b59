# N435, N436: in a shortage, a large mailbox could not delete itself or send its first alarm

**Found by** a tester (a model). Both were regressions of the fix of [N208](n208-routes-halt-nodes.md), and were never released.

**Cause.** A new route was judged by the size of the whole mailbox, which exceeds the share in any shortage. Even `ctx.deleteMailbox()` needs a route.

**Fix.** Routes are judged by their own total, and a mailbox's first four at the essential level. A small run with which a mailbox deletes itself always passes.

**Test.** `GrowthAdmissionTest.largeMailboxRaisesItsFirstAlarmAndDeletesItselfInAShortage`. Without the fix, it fails at the alarm.

**Cost.** None was measured.
