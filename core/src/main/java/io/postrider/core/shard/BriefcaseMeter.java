package io.postrider.core.shard;

import io.postrider.core.heap.HeapBudget;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.runtime.EventLoop;

/** Charges a replica's briefcases to its node. A follower thus reports fast growth before a collection could show it. */
final class BriefcaseMeter {
    /** Small entries can release large briefcases, so a node that approaches its limit also measures by time. */
    private static final int REPEAT_INTERVAL_MS = 1000;

    private final EventLoop loop;
    private final HeapBudget budget;
    private long chargedBytes;
    private long unmeasuredBytes;
    private long nextMeasurementMs = Long.MIN_VALUE;

    BriefcaseMeter(EventLoop loop, HeapBudget budget) {
        this.loop = loop;
        this.budget = budget;
    }

    void onEntryApplied(ShardState state, int entryBytes) {
        unmeasuredBytes += entryBytes;
        if (unmeasuredBytes > budget.getMaxUnmeasuredBytes()) {
            measureBriefcases(state);
        }
    }

    /** Starts at half the limit, so that an outdated charge is gone before it could cause a refusal. */
    void refreshIfNearLimit(ShardState state) {
        if (budget.briefcases.getUsedBytes() > budget.getMaxLiveBytes() / 2
                && loop.getMonotonicMs() >= nextMeasurementMs) {
            measureBriefcases(state);
        }
    }

    /** Call it when the state is discarded. The first entry after a restore then causes a measurement. */
    void releaseCharge() {
        budget.briefcases.addUsedBytes(-chargedBytes);
        chargedBytes = 0;
        unmeasuredBytes = budget.getMaxUnmeasuredBytes();
    }

    private void measureBriefcases(ShardState state) {
        long byteCount = 0;
        for (Mailbox mailbox : state.getMailboxes()) {
            for (Group group : mailbox.groups) {
                byteCount += group.briefcase == null ? 0 : group.briefcase.getByteCount();
            }
        }
        budget.briefcases.addUsedBytes(byteCount - chargedBytes);
        chargedBytes = byteCount;
        unmeasuredBytes = 0;
        nextMeasurementMs = loop.getMonotonicMs() + REPEAT_INTERVAL_MS;
    }
}
