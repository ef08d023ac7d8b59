package io.postrider.routing.sending;

import io.postrider.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate of small batches while this machine is short of CPU time. Each costs several packets, so a sender to many shards
 * could otherwise saturate it with a few messages per second to each. See journal/design/sender-fan-out.md.
 *
 * <p>The largest product of size and age goes first. A shard's batch rate then follows the square root of its traffic, which
 * minimizes the mean wait.
 */
final class SmallBatchLimiter {
    static final long MAX_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(750);
    private static final long MAX_SPACING_NS = TimeUnit.MILLISECONDS.toNanos(6);
    private static final int BATCHES_PER_PRESSURE_DELAY = 8;

    private final EventLoop loop;
    private final BatchClock clock;
    private final Set<Applicant> applicants = new LinkedHashSet<>();
    private @Nullable Applicant lastApplicant;
    private boolean isAdmissionScheduled;

    /** When the next batch would leave if all earlier ones had been evenly spaced. */
    private long nextBatchNs;

    /** A sender whose next batch is small. */
    interface Applicant {
        long getReadyBytes();

        long getFirstReadyAtNs();

        void onAdmitted();
    }

    SmallBatchLimiter(EventLoop loop, BatchClock clock) {
        this.loop = loop;
        this.clock = clock;
        nextBatchNs = loop.getNanoTime();
    }

    /** Returns whether a batch may leave now. Otherwise {@code applicant} is told when it may, once for any number of calls. */
    boolean tryAdmitBatch(Applicant applicant) {
        // Batches to a single shard are paced by its round trips.
        boolean isSameShard = applicant == lastApplicant;
        lastApplicant = applicant;
        if (applicants.isEmpty() && (isSameShard || tryAcquirePermit())) {
            return true;
        }
        applicants.add(applicant);
        scheduleAdmission();
        return false;
    }

    /** Ends the wait of a batch that has left without admission. */
    void removeApplicant(Applicant applicant) {
        applicants.remove(applicant);
    }

    private void scheduleAdmission() {
        if (!isAdmissionScheduled && !applicants.isEmpty()) {
            isAdmissionScheduled = true;
            clock.scheduleAfterLongestInterval(this::admitWaitingBatches);
        }
    }

    private void admitWaitingBatches() {
        isAdmissionScheduled = false;
        long nowNs = loop.getNanoTime();
        List<Applicant> ranked = new ArrayList<>(applicants);
        ranked.sort(Comparator.comparingLong(
                applicant -> applicant.getReadyBytes() * (applicant.getFirstReadyAtNs() - nowNs)));
        boolean hasPermit = true;
        for (Applicant applicant : ranked) {
            hasPermit = hasPermit && tryAcquirePermit();
            if (hasPermit || nowNs - applicant.getFirstReadyAtNs() >= MAX_WAIT_NS) {
                applicants.remove(applicant);
                applicant.onAdmitted();
            }
        }
        scheduleAdmission();
    }

    private boolean tryAcquirePermit() {
        long creditNs = loop.getNanoTime() - nextBatchNs;
        if (creditNs < 0) {
            return false;
        }
        long spacingNs = Math.min(loop.getPressureDelayNs() / BATCHES_PER_PRESSURE_DELAY, MAX_SPACING_NS);
        nextBatchNs += Math.max(0, creditNs - 2 * BatchClock.MAX_INTERVAL_NS) + spacingNs;
        return true;
    }
}
