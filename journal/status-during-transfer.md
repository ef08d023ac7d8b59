# N140: `status` reported a shard without a leader during a planned transfer

**Found by** CI: `LostCreationScenario` saw shard 7 without a leader, about a second after `recover` had succeeded. Those logs were not kept.
A copy of the scenario that keeps them showed the same in 1 of 3 runs, and a client that polled every 10 ms saw it in the other two.
In the first, the shard had changed its leader on purpose, within 4 ms.

**Cause.** The nodes report at different times. The successor answered before its election, and the old leader after it had stepped down.
`status` was then unhealthy, and lacked the shard's mailboxes. [The independent check](independent-check.md) had seen this in `recover`, and only that command was changed.

**Fix.** If enough voters answer to elect a leader, `StatusCollection` asks them again every 100 ms, for up to 1.5 s. It takes only those shards from the later reports, because
another shard may be in a transfer by then. The scenario is unchanged. In three more runs, with 63 transfers, no poll after the recovery lacked a leader.

**Cost.** `status` takes 1.5 s longer while a shard's voters answer but elect nobody.

**Test.** `StatusDuringElectionTest`; its first case fails without the fix.
