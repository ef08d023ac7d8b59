# Faults that stay: K21, K30, K55 and K56

All four were known from earlier work, and each has an expected-failure test.

## K21: a corrupt replica serves until a sample finds it

Not attempted. `StateDivergenceTest.corruptLeaderGivesNoWrongAnswer` changes the leader's memory and then reads from it. No check on that node can catch every such change, because
it can also follow the check. A second replica would have to compute each answer and each handler run, and the caller compare them. That is Byzantine fault tolerance, which no document promises.
Hashing request results, code and control effects too would only widen the sample, and was not done.

## K30: no free byte

The follower that could not store the snapshot which would free it is fixed with [K29](k29-full-leader.md).

An election must store a term and a vote, and draining must store acknowledgements. If another program takes every byte that the node frees, any preallocated space ends, and a
copy-on-write file system has none. No fix exists for that. The limit of three restarts (`FullDiskRestartTest`) could be raised to hundreds by continuing the last segment at a start. That was not
attempted: a new segment with a new salt is what keeps the records of a torn batch from being read as valid later.

## K55: a stall of 500 ms causes a failover

No fix exists that keeps the documented failover about 0.4 s after an unanswered call. For its first 500 ms a stalled leader sends exactly what a dead one does, so its followers must
act alike in both cases. `IneligibleNodeTest.leaderKeepsItsTermDuringAShortStall` therefore contradicts that figure. The failover loses nothing.

## K56: a lost link leaves two current replicas

Not attempted, for the reason in [lost links](lost-links.md): a relayed follower depends on the third machine, so it adds no tolerance of that machine's loss while it would count as healthy.
`status` reports the shard, and a spare machine replaces the follower. No document promises what `LostLinkTest.followerStaysCurrentWithoutItsLinkToTheLeader` asserts.
