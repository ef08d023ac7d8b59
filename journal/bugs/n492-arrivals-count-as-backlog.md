# Moves gave an idle mailbox with retention a backlog

**Found by** a tester, which was a model. After three moves, a mailbox without a group and its subscription had `backlog: 3`, which no poll cleared.

**Cause.** Since the fix of N266, each arrival is stored for replays. The figures counted it, although no reader can acknowledge it.

**Fix.** The backlog of a subscription, and the one that is kept for a first group, begin at their first message, and so does the age of the latter.
An arrival after an unacknowledged message still counts, because an exact count would read the whole backlog. `backlogBytes` still includes the stored arrivals.

**Test.** `GroupReplayTest.arrivalsThatAreStoredForTheHistoryAreNoBacklog`.

**Cost.** A description reads the kinds of the events before the first message.
