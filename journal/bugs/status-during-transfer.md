# N140: `status` reported a shard without a leader during a planned transfer

**Found by** CI: `LostCreationScenario` saw shard 7 without a leader, about a second after `recover` had succeeded. Those logs were not kept.
A copy of the scenario that keeps them showed the same in 1 of 3 runs, and a client that polled every 10 ms saw it in the other two.
In the first, the shard had changed its leader on purpose, within 4 ms.

**Cause.** The nodes report at different times. The successor answered before its election, and the old leader after it had stepped down.
`status` was then unhealthy, and lacked the shard's mailboxes. [The independent check](../measurements/independent-check.md) had seen this in `recover`, and only that command was changed.

**Fix.** If enough voters answer to elect a leader, `StatusCollection` asks them again every 100 ms, for up to 1.5 s. It takes only those shards from the later reports, because
another shard may be in a transfer by then. The scenario is unchanged. In three more runs, with 63 transfers, no poll after the recovery lacked a leader.

**Cost.** `status` takes 1.5 s longer while a shard's voters answer but elect nobody.

**Effect on two simulator tests.** The wait changed the timing of their set-up, which polls the status, and so the rest of their runs. `ReconnectTest` then counted 614 frames
at one node, against a bound of 600; in 15 other runs, with and without the fix, it counted 358 to 553. In `StaleCatalogTest`, `recover` took over 21 s, because the revived catalog listed another shard and
[the stages started again](n83-recovery-from-stale-topology.md). Without the fix, that case fails for 3 of 30 other seeds. A tester (a model) counted 14 of 30 together with its cancelled variant. Neither bound nor seed changed: the set-up polls without the wait, as it did before.
Both bounds therefore hold for their seeds, and not for all. The new timing also made [`RepeatedEffectTest`](n7-dropped-effects.md) and `WatchdogLimitsTest` fail.

**Test.** `StatusDuringElectionTest`; its first case fails without the fix.
