package io.postrider.core.shard.timer.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The expirations of one task, with every period of a repeating timer: those due before an event, or before each of several messages. */
public final class Expirations {
    private static final int MAX_COUNT = 1024;

    /** Bounds the runs of one timer before one event. */
    private static final int MAX_STEP_COUNT = 10_000;

    // Those of the events that they precede, which the sends of the expirations pass on.
    public final int flags;
    public final int lagMs;

    private final long triggerMs;
    private final Kind kind;
    private final List<Expiration> items = new ArrayList<>(1);
    private final long minStepMs;
    private final boolean isReplayed;

    /** For each item, the number of the task's messages that precede it. */
    private final IntArrayList messageIndexes = new IntArrayList(1);

    private final LongList messageTimesMs;
    private int messageCount;

    public enum Kind {
        MESSAGE,
        TICK,
        /** An event that names one timer. */
        FORMAT_1_EVENT
    }

    /**
     * The event before which timers expire. A replay is not late, and lacks the ticks of a live group, so it skips no period.
     *
     * @param messageTimesMs the event times of the messages that may join the task; unless it is empty, the first is {@code timeMs}
     * @param uploadAgeMs the time since the acceptance of a message with a supplied time, and otherwise {@link Long#MAX_VALUE}
     */
    public record Trigger(
            long timeMs,
            Kind kind,
            int flags,
            int lagMs,
            boolean isReplayed,
            LongList messageTimesMs,
            long uploadAgeMs) {
        public Trigger(long timeMs, Kind kind, int flags, int lagMs) {
            this(timeMs, kind, flags, lagMs, false, LongList.of(), Long.MAX_VALUE);
        }

        long findLastTimeMs() {
            return messageTimesMs.isEmpty()
                    ? timeMs
                    : messageTimesMs.longStream().max().orElseThrow();
        }
    }

    record Expiration(String name, long dueMs, long repeatMs, int senderHash) {}

    /** {@code dueTimers} must not be empty. No period from {@code endMs} runs. {@code nowMs} is on the mailbox's clock. */
    Expirations(List<Expiration> dueTimers, Trigger trigger, long endMs, long nowMs, TimerPace pace, int maxCount) {
        triggerMs = trigger.timeMs();
        messageTimesMs = trigger.messageTimesMs();
        kind = trigger.kind();
        isReplayed = trigger.isReplayed();
        flags = trigger.flags();
        lagMs = trigger.lagMs();
        PriorityQueue<Expiration> queue = new PriorityQueue<>(
                dueTimers.size(), Comparator.comparingLong(Expiration::dueMs).thenComparing(Expiration::name));
        queue.addAll(dueTimers);
        minStepMs = isReplayed ? 1 : pace.beginTask(nowMs, queue.element().dueMs(), trigger.uploadAgeMs());
        while (items.size() < Math.min(maxCount, MAX_COUNT)
                && (messageTimesMs.isEmpty() || messageCount < messageTimesMs.size())) {
            Expiration next = queue.peek();
            if (next != null && next.dueMs() < Math.min(endMs, getEventTimeMs(messageCount))) {
                items.add(queue.remove());
                messageIndexes.add(messageCount);
                if (next.repeatMs() > 0) {
                    queue.add(new Expiration(
                            next.name(),
                            computeDueMs(items.size() - 1, next.repeatMs()),
                            next.repeatMs(),
                            next.senderHash()));
                }
            } else if (messageTimesMs.isEmpty()) {
                break;
            } else {
                messageCount++;
            }
        }
    }

    private long getEventTimeMs(int messageIndex) {
        return messageIndex == 0 ? triggerMs : messageTimesMs.getLong(messageIndex);
    }

    /** Returns the time of the event that expiration {@code index} precedes. */
    public long getLimitMs(int index) {
        return getEventTimeMs(messageIndexes.getInt(index));
    }

    public int getMessageCount() {
        return messageCount;
    }

    /** Returns the number of messages that run after each expiration, or null if the task has no message. */
    public int @Nullable [] listMessageCounts() {
        if (messageCount == 0) {
            return null;
        }
        int[] counts = new int[items.size()];
        Arrays.setAll(
                counts,
                index -> (index + 1 < counts.length ? messageIndexes.getInt(index + 1) : messageCount)
                        - messageIndexes.getInt(index));
        return counts;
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

    /** Returns when a timer is due that expiration {@code index} sets or repeats. Time advances, so messages cannot starve. */
    public long computeDueMs(int index, long delayMs) {
        long startMs = getDueMs(index);
        long stepMs = Math.max(delayMs, minStepMs);
        return isReplayed ? startMs + stepMs : Math.max(startMs + stepMs, getLimitMs(index) - MAX_STEP_COUNT * stepMs);
    }

    /** Returns whether the trigger is an event without a run of its own, and has no further expiration. */
    public boolean completesTick(boolean hasFurtherExpiration) {
        return kind == Kind.FORMAT_1_EVENT || (kind == Kind.TICK && !hasFurtherExpiration);
    }

    Expiration getItem(int index) {
        return items.get(index);
    }
}
