# A transitive wait for a local pipeline times out in a cut-off site (N314)

**Found by.** A tester (a model), on real processes.

**Cause.** `HandledWaiter` asks the directory for the tombstones of every destination, also of one that a local shard has just served.

**Why that is open.** Leaving the request out gives a wrong answer: an earlier mailbox of that name may have taken the source's message, forwarded it, and been deleted. Only its tombstone leads to those destinations.
Mailbox ids do not order creations across directory shards, so they cannot exclude that either.

**Fix left to try.** Let a route record that its destination's id has changed, and return that id with the wait's result. The directory is then needed only for such routes.

**Test.** `CutOffSiteTest.transitiveWaitForALocalPipelineReturns`, which is expected to fail.
