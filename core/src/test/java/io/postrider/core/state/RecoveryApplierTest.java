package io.postrider.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.runtime.CounterFloors;
import org.junit.jupiter.api.Test;

class RecoveryApplierTest {
    private final ShardFixture shard = new ShardFixture(10);

    /** Release 0.4.0 counted its recoveries only in the membership, so the first leader after the upgrade records them. */
    @Test
    void recoveryOfAnEarlierReleaseDoesNotSuspendTheShard() {
        shard.apply(new Command.RecordRecovery(2));

        assertThat(shard.state.recovery.isSuspended).isFalse();
    }

    @Test
    void recoverySuspendsTheShardIfTheWallClockIsUnset() {
        shard.apply(new Command.RecordRecovery(CounterFloors.computeCoarseFloor(0)));

        assertThat(shard.state.recovery.isSuspended).isTrue();
    }
}
