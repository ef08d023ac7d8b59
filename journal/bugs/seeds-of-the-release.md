# Seven failing seeds of 0.7.0 (N173)

At ac5ab77b, `bin/simulate --seed 88100000 --count 6000` passes 5,993 seeds. The run ended after the last change to the product, so **none of these was traced**.
All involve a `twin`, one of the deterministic groups that test replay, whose timers the checker has judged only since shortly before the release.
Each may be [a known verdict](logical-time-random-seeds.md), a new bug, or a fault of its checker. `bin/simulate --seed N --trace` replays one on that commit.

```text
seed 88100580 failed at 33980 ms: P3: missed alarm: message 397 from sender 7 'rig-b' on client-12 to box/0 (offset 7), with Times[minMs=7468, maxMs=33930, sortedMs=7608, awaitedSinceMs=33915], overtook timer short of group twin of mailbox box/0 (id 526830805393413), with Times[minMs=1313, maxMs=1388, sortedMs=1488, awaitedSinc
seed 88101401 failed at 4825 ms: P3: timer long of group twin of mailbox box/0 (id 526830813659149) expired at 4823 ms, before 4909 ms
seed 88101885 failed at 15248 ms: P3: mailbox box/2 (id 526830805270532) logged 'run 195', expected null
seed 88102464 failed at 3923 ms: P3: missed alarm: message 28 from sender 1 on client-4 to box/1 (offset 15), with Times[minMs=1666, maxMs=1703, sortedMs=1703, awaitedSinceMs=422], overtook timer long of group twin of mailbox box/1 (id 526830805737477), with Times[minMs=1352, maxMs=1534, sortedMs=1734, awaitedSinceMs=763]
seed 88103132 failed at 5203 ms: P3: missed alarm: message 95 from sender 2 'rig-a' on client-4 to box/2 (offset 76), with Times[minMs=3281, maxMs=3343, sortedMs=3443, awaitedSinceMs=4680], overtook timer long of group twin of mailbox box/2 (id 526830805630980), with Times[minMs=2151, maxMs=2186, sortedMs=2283, awaitedSinceMs=1
seed 88104531 failed at 17541 ms: P3: timer long of group twin-1 of mailbox box/1 (id 526830932049925) expired at 17537 ms, before 17558 ms
seed 88105825 failed at 4629 ms: P3: missed alarm: message 41 from sender 6 'rig-a' on client-4 to box/2 (offset 5), with Times[minMs=3717, maxMs=4322, sortedMs=3754, awaitedSinceMs=4307], overtook timer long of group twin of mailbox box/2 (id 526830822621188), with Times[minMs=3593, maxMs=3671, sortedMs=3630, awaitedSinceMs=36
```
