# K35: a follower cannot refuse its leader's state

A tester (a model) found that only the leader's heap is checked, although a follower may hold other shards too. It is still open.

**Failed attempt.** A follower reported its shortage, and its leader then refused creations, attachments, replacements,
controllers and arrivals. One shortage thus stopped these calls on every shard with a replica on an affected node, which failed
the scenario `test_a_shortage_of_the_owner_alone_refuses_creations`. Existing briefcases, timers and channels could still halt the
follower. The change was undone.

**Test.** `HeapLimitsTest.shortageOfAFollowerStopsTheGrowthOfExistingMailboxes` is expected to fail.
