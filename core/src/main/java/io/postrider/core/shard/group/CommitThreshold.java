package io.postrider.core.shard.group;

import io.postrider.core.mailbox.Group;
import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.protocol.model.Limits;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides when a group has so many runs without effects that it commits them before their age limit.
 *
 * <p>Many runs can use all of a briefcase, and their commit then costs its size. The thresholds therefore grow with the briefcase,
 * which keeps the commit cheaper than its runs. See journal/design/partial-pages.md. They also grow for a group that has
 * just committed, so that a hot mailbox does not commit each batch. See journal/design/hot-mailbox-cost.md.
 */
final class CommitThreshold {
    private static final long MAX_UNCOMMITTED_BYTES = 256 << 10;
    private static final int BRIEFCASE_BYTES_PER_FACTOR = 4 << 10;
    private static final int MAX_FACTOR = 32;

    /** More runs would use more of a larger briefcase, and only lengthen the commit. */
    private static final long MAX_AMORTIZED_BRIEFCASE_BYTES = 512 << 10;

    private static final int MIN_INTERVAL_MS = 125;

    private final int eventCount;
    private final Supplier<Limits> limits;
    private final LongSupplier monotonicMs;

    CommitThreshold(int eventCount, Supplier<Limits> limits, LongSupplier monotonicMs) {
        this.eventCount = eventCount;
        this.limits = limits;
        this.monotonicMs = monotonicMs;
    }

    /** Returns whether the group's uncommitted events below {@code endOffset} reach a threshold. */
    boolean isReached(Group group, long endOffset) {
        // Most tasks do not read the briefcase, which would be a cache miss.
        return isReached(group, endOffset, 1) && isReached(group, endOffset, chooseFactor(group));
    }

    /** Estimates the size of the events from the mean size of the retained ones. */
    private boolean isReached(Group group, long endOffset, int factor) {
        Inbox inbox = group.mailbox.inbox;
        long count = endOffset - group.proposedOffset;
        long maxBytes = Math.min(factor * MAX_UNCOMMITTED_BYTES, limits.get().maxBacklogBytes() / 2);
        return count >= (long) factor * eventCount
                || (inbox.getPredictedByteCount() >= maxBytes
                        && inbox.getPredictedByteCount() * count
                                >= maxBytes * (inbox.getPredictedOffset() - inbox.getFirstOffset()));
    }

    private int chooseFactor(Group group) {
        // A move copies the uncommitted events.
        if (group.mailbox.moves.isEmpty() && monotonicMs.getAsLong() - MIN_INTERVAL_MS < group.lastCommitMs) {
            return MAX_FACTOR;
        }
        long byteCount = group.briefcase == null ? 0 : group.briefcase.getByteCount();
        return byteCount > MAX_AMORTIZED_BRIEFCASE_BYTES
                ? 1
                : Math.clamp(byteCount / BRIEFCASE_BYTES_PER_FACTOR, 1, MAX_FACTOR);
    }
}
