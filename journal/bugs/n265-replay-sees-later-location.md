# A replay saw a later location

**Found by** a tester, which was a model. A check with a limit for each site failed a good rig in a replay, because three messages of three sites all had the last site as `ctx.location`.

**Cause.** The location was that of the shard which archived the event. A slow subscriber or a suspended group keeps handled events in the inbox, so they move on and are archived elsewhere.

**Fix.** A departure records which of the moving events were handled, and where. A replay prefers that to the archive's location. Without a running group, all of them count as handled.
A mailbox keeps its last 48 such ranges; older events fall back to the archive's location.
Storing the location in each arrival was rejected, because a replay that starts in the middle would have to search backwards for it.

**Test.** `GroupReplayTest.replaySeesTheLocationsOfEventsThatMovedWithTheInbox`.

**Cost.** A field of format 5, with about 320 bytes of heap for each move of a mailbox with retention and a reader that is behind.
