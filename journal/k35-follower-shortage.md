# A follower could not refuse its leader's state

Found by a tester (a model). Only the leader's heap was checked, although a follower may hold other shards too.

**Fix, partial.** A follower reports a shortage with its health. Its leader then refuses creations, attachments, replacements, controllers and arrivals.
Briefcases, timers and channels of existing mailboxes still grow by the leader's heap alone, because their allowance belongs to the node and not to a shard.

**Tests.** `HeapLimitsTest.shortageOfAFollowerRefusesNewState`; `shortageOfAFollowerStopsTheGrowthOfExistingMailboxes` is expected to fail.

**Cost.** One node's shortage refuses these calls on every shard of which it has a replica.
