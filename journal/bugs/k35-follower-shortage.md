# K35: a follower cannot refuse its leader's state

Superseded by [the heap account](../design/heap-account.md), except for the age of a report.

A tester (a model) found that only the leader's heap is checked, although a follower may hold other shards too.

**Failed attempt.** A follower reported its shortage, and its leader then refused creations, attachments, replacements,
controllers and arrivals. One shortage thus stopped these calls on every shard with a replica on an affected node, which failed
the scenario `test_a_shortage_of_the_owner_alone_refuses_creations`. Existing briefcases, timers and channels could still halt the
follower. The change was undone.

**Fix.** A follower reports a heap that is 80% full of live data, which is well above the start of a shortage. While one does, its leader's node gives briefcases, timers,
channels and subscriptions only the allowance of a shortage. The allowance is that of the node, because workers check briefcases without knowing their shard.

**Second fix.** A tester (a model) halted a follower with half the heap by fast growth of 50 briefcases, before a collection had shown it. Each replica now adds up its briefcases whenever it has applied a 32nd of the heap in entries
(`BriefcaseMeter`), and a node whose briefcases fill two thirds of its heap reports that at once. The leader keeps a report through 15 s of silence, which long collections cause. Its allowance also refills when the last report ends;
it had stayed empty until the leader's own estimate changed.

**What remains.** Creations, attachments and arrivals still follow the leader's heap alone, for the reason above, and so do backlogs. A follower whose heap is much smaller than its
leader's can be halted by one large briefcase before it reports anything. The same holds for fast growth of other state, whose report needs a collection and a heartbeat
(`shortageOfAFollowerStopsGrowthThatPrecedesItsReport`, an expected failure).

**Failed attempt for timers.** With heaps of 768, 768 and 384 MiB, 50 groups that each set 1,000 new timers per message halted the small follower. `BriefcaseMeter` was made to count timers too.
At about 140 bytes for each, an estimate of their size in a replica, the follower still exited in 2 of 2 runs. At about 260 bytes, which would also refuse timers that fit on equal heaps, it still did in 1 of 1.
Why the report did not suffice was not traced. The change was undone.

**No report can close the gap.** The leader decides from what it has received, and a follower's heap can fill after its last report, through the shards of other leaders. The expected failure has exactly that order.
Only space that each follower reserves in advance for each shard would be exact, which [the heap budget](../design/heap-budget.md) rejects.

**Test.** `HeapLimitsTest.shortageOfAFollowerStopsTheGrowthOfExistingMailboxes` and `briefcasesOfAFollowerStopGrowthBeforeACollectionShowsThem`.

**Cost.** One node with a critical heap can suspend growing groups on each node whose shards it replicates.
