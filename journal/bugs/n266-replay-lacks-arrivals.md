# A replay lacked arrivals

**Found by** a tester, which was a model. A mailbox with only a shadow or a subscription moved twice, and a replay ran no `onArrival`.

**Cause.** Such a mailbox keeps its messages for its first group, which must not run earlier arrivals. So it stored none, or limited them to the existing groups, and that limit applied to replays too.

**Fix.** A mailbox with retention stores every arrival. The limit applies only to groups without a replay.

**Test.** `GroupReplayTest.arrivalsOfAMailboxWithoutGroupsRunOnlyInAReplay`. `HandlingChecker` has lost its exception for these events.

**Cost.** Each move of such a mailbox takes an offset.
