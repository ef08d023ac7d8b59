package io.postrider.simulator.environment;

import io.postrider.protocol.runtime.Cancellable;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The clock, event queue and random generator of one simulation. Everything runs on the caller's thread. */
public final class Scheduler {
    public static final long NANOS_PER_MS = 1_000_000;

    private final PriorityQueue<Event> queue = new PriorityQueue<>();
    private final SplittableRandom random;
    private @Nullable Consumer<String> traceOutput;
    private @Nullable SimulatedProcess currentProcess;
    private long nowNanos;
    private long nextSequence;
    private long eventCount;
    private long digest;
    private long maxEventCount = Long.MAX_VALUE;

    public Scheduler(long seed) {
        random = new SplittableRandom(seed);
    }

    public SplittableRandom getRandom() {
        return random;
    }

    public boolean drawChance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns a value in {@code [minimum, maximum]} whose logarithm is uniform, so that every magnitude occurs. */
    public long drawLogUniform(long minimum, long maximum) {
        return Math.round(minimum * StrictMath.pow((double) maximum / minimum, random.nextDouble()));
    }

    public long getNowNanos() {
        return nowNanos;
    }

    public long getNowMs() {
        return nowNanos / NANOS_PER_MS;
    }

    public long getEventCount() {
        return eventCount;
    }

    /** Makes the run fail after this many events. */
    public void setMaxEventCount(long count) {
        maxEventCount = count;
    }

    /** Returns a hash of all event times, frames and disk writes so far. */
    public long getDigest() {
        return digest;
    }

    void updateDigest(long value) {
        digest = (Long.rotateLeft(digest, 23) ^ value) * 0x9e3779b97f4a7c15L;
    }

    /** Schedules a task that belongs to no process, so that no crash or pause affects it. */
    public Cancellable scheduleMs(long delayMs, Runnable task) {
        return scheduleMicros(delayMs * 1000, task);
    }

    public Cancellable scheduleMicros(long delayMicros, Runnable task) {
        return scheduleAt(nowNanos + delayMicros * 1000, null, task);
    }

    Cancellable scheduleAt(long timeNanos, @Nullable SimulatedProcess process, Runnable task) {
        Event event = new Event(process, task);
        enqueue(event, timeNanos);
        return event;
    }

    void enqueue(Event event, long timeNanos) {
        event.timeNanos = timeNanos;
        event.sequence = nextSequence++;
        queue.add(event);
    }

    /** Runs events until {@code condition} holds, and returns false if {@code timeoutMs} passes first. */
    public boolean runUntil(BooleanSupplier condition, long timeoutMs) {
        return runEvents(condition, nowNanos + timeoutMs * NANOS_PER_MS);
    }

    private boolean runEvents(BooleanSupplier condition, long deadlineNanos) {
        TraceLogger.SCHEDULER.set(this);
        try {
            while (!condition.getAsBoolean()) {
                Event event = queue.peek();
                if (event == null || event.timeNanos > deadlineNanos) {
                    nowNanos = deadlineNanos;
                    return false;
                }
                runEvent(queue.remove());
            }
            return true;
        } finally {
            TraceLogger.SCHEDULER.remove();
        }
    }

    public void runFor(long durationMs) {
        runForMicros(durationMs * 1000);
    }

    public void runForMicros(long durationMicros) {
        runEvents(() -> false, nowNanos + durationMicros * 1000);
    }

    private void runEvent(Event event) {
        Runnable task = event.task;
        if (task == null) {
            return;
        }
        nowNanos = event.timeNanos;
        if (event.process == null || event.process.admitEvent(event)) {
            if (++eventCount > maxEventCount) {
                throw new Violation(Property.LIVENESS, "a busy loop exceeded " + maxEventCount + " events");
            }
            updateDigest(nowNanos);
            currentProcess = event.process;
            task.run();
            currentProcess = null;
        }
    }

    public void setTraceOutput(Consumer<String> output) {
        traceOutput = output;
    }

    public boolean isTracing() {
        return traceOutput != null;
    }

    /** Writes one line of the trace, if there is one. {@code message} must have no side effect. */
    public void trace(Supplier<String> message) {
        if (traceOutput != null) {
            Object source = currentProcess == null ? "-" : currentProcess;
            traceOutput.accept(String.format(Locale.ROOT, "%10.3f %-10s %s", nowNanos / 1e6, source, message.get()));
        }
    }

    /** A task at a time. Events of equal time run in the order of their scheduling. */
    static final class Event implements Cancellable, Comparable<Event> {
        private final @Nullable SimulatedProcess process;
        private @Nullable Runnable task;
        private long timeNanos;
        private long sequence;

        private Event(@Nullable SimulatedProcess process, Runnable task) {
            this.process = process;
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }
}
