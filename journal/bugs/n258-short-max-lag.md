# N258: one group's short `maxLagMs` overrode another's default

**Found by** a tester (a model). A shadow with 2 s made a live watchdog give up on its buffered device.

**Cause.** The default applied only if no group had the option.

**Fix.** It applies to each group, as the manual says.

**Test.** `OperationWaitTest.shortMaxLagOfAnotherGroupRaisesNoAlarm`.

**Cost.** A mailbox gives up sooner only if all its groups have the option.
