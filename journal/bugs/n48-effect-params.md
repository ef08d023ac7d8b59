# The outbox limit ignored the params of effects

Found by a tester (a model): a handler that created mailboxes with 100 kB of params filled the heap of every replica, and again at each restart.

**Cause.** Three functions measured group specs. The two for outboxes and commits counted only the code.

**Fix.** `CommitSizes.measureSpec` is the only one, and counts code, origin, params and controller. An existing log may hold more such effects than fit,
so effects share equal params and controllers when they are applied or restored. If they all differ, that log needs a larger heap once.

The interner also kept up to 8,192 replaced definitions per shard for two minutes, with their params. It now holds them weakly.

**Tests.** `LargeStateTest.outboxCountsTheParamsAndControllersOfEffects`, `effectsShareEqualParamsAfterAReplayAndARestore` and `paramsOfADeletedMailboxAreReleased`.

**Cost.** Such groups pause earlier. Each replica hashes the params of each effect.
