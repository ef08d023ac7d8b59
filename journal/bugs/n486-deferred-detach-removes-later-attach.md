# A deferred detach removed a group that had been attached again

**Found by** a tester, which was a model. After a `detachGroup` during a replay had timed out, `attachGroup` of that group returned at once, and the group vanished when the replay ended.

**Cause.** The fix of N261 made a new state: a detach with a request, but without an offset. The attach, the check of a repeated creation and `describeMailbox` tested only for the offset.

**Fix.** They use `Group.hasPendingDetach`. The attach waits and adds a new group, and the state is `detaching`. Earlier formats have no request without an offset, so the rule needs no guard.

**Test.** `ReplayedWatchdogTest.attachWaitsForADeferredDetachAndAddsANewGroup`. `LifecycleChecker` rejects an attach that completes before a requested detach. The repeated creation has no test of its own.

**Cost.** Such an attach waits for the rest of the replay.
