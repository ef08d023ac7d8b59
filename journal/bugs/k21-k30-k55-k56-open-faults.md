# Faults that stay: K21, K30, K55 and K56

All four were known from earlier work, and each has an expected-failure test.

## K21: a corrupt replica serves until a sample finds it

`StateDivergenceTest.corruptLeaderGivesNoWrongAnswer` changes the leader's memory and then reads from it. No check on that node can catch every such change, because
it can also follow the check. A second replica would have to compute each answer and each handler run, and the caller compare them. That is Byzantine fault tolerance, which no document promises.
Hashing request results, code and control effects too would only widen the sample, and was not done.

**Failed attempt.** Each read other than a poll logged a hash of its mailbox, logged the leader's value for comparison, and waited until the followers had applied both. The test passed. But in the simulator a read took 123 ms
instead of 1.3 ms, and a change of memory after the hash still reached the caller: 37 of 40 changes in the first 20 ms of a read did, against 3 of 40 without the check, because the read now lasts longer. Polls and handler runs
were not covered at all. It was not kept.

## K30: no free byte

The follower that could not store the snapshot which would free it is fixed with [K29](k29-full-leader.md). The first poll after a restart waited for a commit of [the restore guard](n82-restore-ids.md). It now needs none for the messages
that precede the restart (`readerGetsEarlierMessagesAfterARestartWhileNoEntryCanBeStored`).

An election must store a term and a vote, and draining must store acknowledgements. If another program takes every byte that the node frees, any preallocated space ends, and a
copy-on-write file system has none. No fix exists for that. The limit of three restarts (`FullDiskRestartTest`) could be raised to hundreds by continuing the last segment at a start. That was not
attempted: a new segment with a new salt is what keeps the records of a torn batch from being read as valid later.

## K55: a stall of 500 ms causes a failover

No fix exists that keeps the documented failover about 0.4 s after an unanswered call. For its first 500 ms a stalled leader sends exactly what a dead one does, so its followers must
act alike in both cases. `IneligibleNodeTest.leaderKeepsItsTermDuringAShortStall` therefore contradicts that figure. The failover loses nothing.

## K56: a lost link leaves two current replicas

Relaying was not attempted, for the reason in [lost links](../design/lost-links.md): a relayed follower depends on the third machine, so it adds no tolerance of that machine's loss while it would count as healthy.
`status` reports the shard, and a spare machine replaces the follower. No document promises what `LostLinkTest.followerStaysCurrentWithoutItsLinkToTheLeader` asserts.

**Failed attempt.** After 7 s of silence, the leader handed the shard to the follower that still reached both others. The test passed. But in five simulated minutes the shard changed its leader 13 times, since leadership kept returning,
and the mailbox ran on another machine than its target for 247 s. The loss of the third machine stopped the shard all the same. It was not kept: even without the returns, it trades the requested placement for a copy that adds no availability.
