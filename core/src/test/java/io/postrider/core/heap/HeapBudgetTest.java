package io.postrider.core.heap;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapBudgetTest {
    private static final long MIB = 1 << 20;

    private long liveBytes;
    private final HeapBudget budget = new HeapBudget(1000 * MIB, () -> liveBytes);

    @Test
    void oneBriefcaseMayTakeAnEighthOfTheHeapAndALargerOneMayKeepItsSize() {
        assertThat(budget.reserveBriefcaseSpace(0, 125 * MIB)).isNull();
        assertThat(budget.reserveBriefcaseSpace(0, 125 * MIB + 1)).contains("an eighth of its heap");
        assertThat(budget.reserveBriefcaseSpace(200 * MIB, 200 * MIB)).isNull();
    }

    @Test
    void oneCollectionMayTakeAFifthOfTheHeapAndMayAlwaysShrink() {
        assertThat(budget.reserveSpace(0, 200 * MIB)).isNull();
        assertThat(budget.reserveSpace(0, 200 * MIB + 1)).contains("a fifth of its heap");
        liveBytes = 900 * MIB;
        assertThat(budget.reserveSpace(300 * MIB, 250 * MIB)).isNull();
    }

    @Test
    void shortageRefusesTheLargestFirstAndBoundsTheTotal() {
        liveBytes = 900 * MIB;
        assertThat(budget.reserveSpace(MIB, MIB + 1)).contains("900 MiB of live data");
        long grantedBytes = 0;
        while (budget.reserveSpace(100_000, 101_000) == null) {
            grantedBytes += 1000;
            assertThat(grantedBytes).isLessThan(4 * MIB);
        }
        assertThat(grantedBytes).isPositive();
        assertThat(budget.reserveSpace(10_000, 11_000)).isNull();

        liveBytes = 890 * MIB;
        assertThat(budget.reserveSpace(100_000, 101_000)).isNotNull();
        liveBytes = 700 * MIB;
        assertThat(budget.reserveSpace(100_000, 101_000)).isNull();
    }

    @Test
    void shortageStopsLongBacklogsAndOutsideSendersFirst() {
        budget.backlogs.addUsedBytes(100 * MIB);
        long eventCount = 100 * MIB / HeapBudget.EVENT_BYTES;
        assertThat(budget.getMaxBacklogCount(false)).isGreaterThan(eventCount);
        liveBytes = 900 * MIB;
        assertThat(budget.getMaxBacklogCount(false)).isBetween(1000L, eventCount / 100);
        assertThat(budget.getMaxBacklogCount(true)).isGreaterThan(2 * budget.getMaxBacklogCount(false));
    }
}
