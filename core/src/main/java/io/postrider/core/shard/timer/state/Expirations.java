package io.postrider.core.shard.timer.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** The expirations of one task: those due before an event time, with every period of a repeating timer. */
public final class Expirations {
    private static final int MAX_COUNT = 1024;

    /** A group that is later than this may be unable to keep up with its timers. */
    private static final int MAX_LATENESS_MS = 250;

    /** The shortest step between the expirations of such a group, each of which can cost it a batch of its worker. */
    private static final int MIN_LATE_STEP_MS = 100;

    /** Bounds the runs of one timer before one event. */
    private static final int MAX_STEP_COUNT = 10_000;

    /** The event time that they precede. */
    public final long limitMs;

    // Those of that event, which the sends of the expirations pass on.
    public final int mark;
    public final int lagMs;

    private final Kind kind;
    private final List<Expiration> items = new ArrayList<>(1);
    private final long minStepMs;
    private final boolean isReplayed;

    public enum Kind {
        MESSAGE,
        TICK,
        /** An event that names one timer. */
        FORMAT_1_EVENT
    }

    /** The event before which timers expire. A replay is not late, and lacks the ticks of a live group, so it skips no period. */
    public record Trigger(long timeMs, Kind kind, int mark, int lagMs, boolean isReplayed) {
        public Trigger(long timeMs, Kind kind, int mark, int lagMs) {
            this(timeMs, kind, mark, lagMs, false);
        }
    }

    record Expiration(String name, long dueMs, long repeatMs, int senderHash) {}

    /** {@code dueTimers} must not be empty. No period from {@code endMs} runs. {@code runMs} is the recent duration of an expiration. */
    Expirations(List<Expiration> dueTimers, Trigger trigger, long endMs, long nowMs, long runMs, int maxCount) {
        limitMs = trigger.timeMs();
        kind = trigger.kind();
        isReplayed = trigger.isReplayed();
        mark = trigger.mark();
        lagMs = trigger.lagMs();
        PriorityQueue<Expiration> queue = new PriorityQueue<>(
                dueTimers.size(), Comparator.comparingLong(Expiration::dueMs).thenComparing(Expiration::name));
        queue.addAll(dueTimers);
        minStepMs = !isReplayed && nowMs - queue.element().dueMs() > MAX_LATENESS_MS
                ? Math.max(MIN_LATE_STEP_MS, 2 * runMs)
                : 1;
        while (!queue.isEmpty() && items.size() < Math.min(maxCount, MAX_COUNT)) {
            Expiration next = queue.remove();
            items.add(next);
            long dueMs = computeDueMs(next.dueMs(), next.repeatMs());
            if (next.repeatMs() > 0 && dueMs < endMs) {
                queue.add(new Expiration(next.name(), dueMs, next.repeatMs(), next.senderHash()));
            }
        }
    }

    public List<String> listNames() {
        return items.size() == 1
                ? List.of(items.getFirst().name())
                : items.stream().map(Expiration::name).toList();
    }

    public long getDueMs(int index) {
        return items.get(index).dueMs();
    }

    public int getSenderHash(int index) {
        return items.get(index).senderHash();
    }

    /** Returns when a timer is due that an expiration at {@code startMs} sets or repeats. Time advances, so messages cannot starve. */
    public long computeDueMs(long startMs, long delayMs) {
        long stepMs = Math.max(delayMs, minStepMs);
        return isReplayed ? startMs + stepMs : Math.max(startMs + stepMs, limitMs - MAX_STEP_COUNT * stepMs);
    }

    /** Returns whether the trigger is an event without a run of its own, and has no further expiration. */
    public boolean completesTick(boolean hasFurtherExpiration) {
        return kind == Kind.FORMAT_1_EVENT || (kind == Kind.TICK && !hasFurtherExpiration);
    }

    Expiration getItem(int index) {
        return items.get(index);
    }
}
