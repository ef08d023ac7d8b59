package io.postrider.core.shard.lifecycle;

import io.postrider.core.shard.lifecycle.apply.Sweeper;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;
import java.util.Arrays;

/**
 * Proposes the sweep of each bucket once a period.
 *
 * <p>The wall clock selects the bucket, and a mailbox has the same bucket on every shard. Its sweeps therefore stay a
 * period apart across moves and failovers. See journal/design/sweep-phase.md.
 */
public final class SweepDriver {
    /** Bounds the time for which deferred sweeps occupy the event loop. */
    private static final int MAX_SWEPT_MAILBOXES = 1 << 15;

    private final Leadership leadership;
    private final int slotMs;

    /** The monotonic time before which each bucket is skipped, so that a jump of the wall clock expires nothing early. */
    private final long[] earliestSweepMs = new long[Sweeper.BUCKET_COUNT];

    private long currentSlot;

    public SweepDriver(Leadership leadership) {
        this.leadership = leadership;
        slotMs = leadership.context.settings().sweepPeriodMs() / Sweeper.BUCKET_COUNT;
        // The previous leader has already swept the next slot if its clock is ahead.
        Arrays.fill(earliestSweepMs, leadership.getMonotonicMs() + slotMs);
        onSlotStarted();
    }

    /** Must precede an arrival and a batch of messages, which a late timer would age too early. */
    public void sweepIfDue() {
        long slot = Math.floorDiv(leadership.context.loop().getWallClockMs(), slotMs);
        if (slot == currentSlot) {
            return;
        }
        currentSlot = slot;
        int bucket = Math.floorMod(slot, Sweeper.BUCKET_COUNT);
        int mailboxCount = leadership.state.getMailboxes().size();
        long nowMs = leadership.getMonotonicMs();
        if (mailboxCount > 0 && nowMs >= earliestSweepMs[bucket]) {
            earliestSweepMs[bucket] = nowMs + (Sweeper.BUCKET_COUNT - 1L) * slotMs;
            // An idle shard collects its sweeps, which saves fsyncs and heartbeats. Their order in the log is
            // unchanged.
            int maxCount = Math.min(Sweeper.BUCKET_COUNT, Sweeper.BUCKET_COUNT * MAX_SWEPT_MAILBOXES / mailboxCount);
            leadership.defer(
                    new Command.Sweep(bucket, true, leadership.log.findDigest(bucket), slot / Sweeper.BUCKET_COUNT),
                    maxCount);
        }
    }

    private void onSlotStarted() {
        leadership.schedule(
                slotMs - Math.floorMod(leadership.context.loop().getWallClockMs(), slotMs), this::onSlotStarted);
        sweepIfDue();
    }
}
