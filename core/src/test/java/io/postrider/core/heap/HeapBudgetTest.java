package io.postrider.core.heap;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapBudgetTest {
    private static final long MIB = 1 << 20;

    private final HeapBudget budget = new HeapBudget(1000 * MIB, () -> 0);
    private final HeapCharge charge = new HeapCharge(budget);

    @Test
    void oneBriefcaseMayTakeAnEighthOfTheHeapAndALargerOneMayKeepItsSize() {
        assertThat(budget.checkBriefcaseSize(0, 125 * MIB)).isNull();
        assertThat(budget.checkBriefcaseSize(0, 125 * MIB + 1)).contains("an eighth of its heap");
        assertThat(budget.checkBriefcaseSize(200 * MIB, 200 * MIB)).isNull();
    }

    @Test
    void oneCollectionMayTakeAFifthOfTheHeap() {
        assertThat(budget.checkCollectionSize(200 * MIB)).isNull();
        assertThat(budget.checkCollectionSize(200 * MIB + 1)).contains("a fifth of its heap");
    }

    @Test
    void creationsStopFirstAndThenTheLargestMailboxes() {
        charge.setBytes(610 * MIB);
        assertThat(budget.checkSpace()).isNotNull();
        assertThat(computeShareBytes()).isEqualTo(Long.MAX_VALUE);

        charge.setBytes(700 * MIB);
        assertThat(computeShareBytes()).isBetween(100_000L, MIB);

        charge.setBytes(770 * MIB);
        assertThat(computeShareBytes()).isLessThan(700);

        charge.setBytes(600 * MIB);
        assertThat(budget.checkSpace()).isNull();
    }

    @Test
    void requestsAndResultsShareWhatTheStateLeaves() {
        charge.setBytes(700 * MIB);
        assertThat(budget.getResultSpaceBytes()).isEqualTo(60 * MIB);

        budget.addRequestBytes(150 * MIB);
        assertThat(budget.getResultSpaceBytes()).isEqualTo(10 * MIB);
        budget.largeResults.addUsedBytes(9 * MIB);
        assertThat(budget.hasTransientSpace(3 * MIB)).isTrue();
        assertThat(budget.hasTransientSpace(3 * MIB + 1)).isFalse();
    }

    @Test
    void shortageStopsLongBacklogsAndOutsideSendersFirst() {
        budget.backlogs.addUsedBytes(100 * MIB);
        long eventCount = 100 * MIB / HeapBudget.EVENT_BYTES;
        assertThat(budget.getMaxBacklogCount(false)).isGreaterThan(eventCount);
        charge.setBytes(540 * MIB);
        assertThat(budget.getMaxBacklogCount(false)).isBetween(1000L, eventCount / 100);
        assertThat(budget.getMaxBacklogCount(true)).isGreaterThan(2 * budget.getMaxBacklogCount(false));
    }

    private long computeShareBytes() {
        return HeapLevel.GROWTH.computeShareBytes(budget.getUsage());
    }
}
