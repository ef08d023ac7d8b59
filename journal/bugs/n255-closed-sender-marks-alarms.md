# N255: after a failover, a closed device marked true alarms

**Found by** two testers (models). After any change of leader, alarms had `'clientTimeout'` although every client was connected or had closed.

**Cause.** A new leader did not know of the close, and took the client for dead. The fix and its cost are those of [N287](n287-closed-sender-stalls-other-site.md).

**Test.** `ClosedSenderTest.closedSenderDelaysNoMessageAndMarksNoAlarmAfterAFailover` and `closeOfTheClientAloneIsLoggedToo`.
