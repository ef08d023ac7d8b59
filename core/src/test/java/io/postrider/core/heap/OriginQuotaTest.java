package io.postrider.core.heap;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.runtime.Cancellable;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OriginQuotaTest {
    private static final int MIB = 1 << 20;

    private final HeapBudget budget = new HeapBudget(256 * MIB, () -> 0);
    private final OriginQuota quota = new OriginQuota(budget, MIB, 30 * MIB);

    @Test
    void silentOriginLeavesSpaceForOthersAndTheSumIsBounded() {
        assertThat(IntStream.range(0, 100).filter(_ -> quota.tryReserve("silent", MIB) != null))
                .hasSize(10);
        assertThat(IntStream.range(0, 100).filter(index -> quota.tryReserve("server-" + index, MIB) != null))
                .hasSize(20);
        assertThat(quota.tryReserve("silent", 1000)).isNotNull();
    }

    @Test
    void oversizedRequestRunsAloneAndOnlyWithinTheHeap() {
        assertThat(quota.tryReserve("a", 250 * MIB)).isNull();
        Cancellable release = Objects.requireNonNull(quota.tryReserve("a", 100 * MIB));
        assertThat(quota.tryReserve("b", MIB)).isNull();
        release.cancel();
        release.cancel();
        assertThat(quota.tryReserve("b", 250 * MIB)).isNull();
        assertThat(quota.tryReserve("b", 200 * MIB)).isNotNull();
    }
}
