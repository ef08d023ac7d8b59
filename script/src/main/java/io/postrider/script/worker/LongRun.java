package io.postrider.script.worker;

import com.sun.management.ThreadMXBean;
import java.lang.management.ClassLoadingMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The watchdog's accounting for a run that it has seen on two ticks. Time is the thread's CPU time, so a paused process
 * or a busy core uses none; a handler is also charged for the ticks on which it is blocked.
 */
final class LongRun {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final ClassLoadingMXBean CLASS_LOADING = ManagementFactory.getClassLoadingMXBean();
    private static final long PREEMPTION_NS = TimeUnit.MILLISECONDS.toNanos(25);

    /** Collections pause every thread while they copy what a run retains, and its CPU time does not include them. */
    private static final long PREEMPTION_BYTES = 16 << 20;

    /** The first use of a library class on a cold JVM can cost more than the whole timeout. */
    private static final long MAX_CLASS_LOADING_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long LARGE_ALLOCATION_BYTES = 64 << 20;

    private final RunMonitor monitor;
    private final long runId;
    private final long threadId;
    private final long startAllocatedBytes;
    // Anything allocated before the run may survive the next collection, so the baseline includes it.
    private long minUsedBytes = HeapMeter.getUsedBytes();
    private HeapMeter.CollectionResult lastCollection = HeapMeter.readLastCollection();
    private long minRetainedBytes = lastCollection.usedBytes();
    private long retainedBytes = Math.min(minUsedBytes, minRetainedBytes);
    private long lastCpuNs;
    private long lastClassCount = CLASS_LOADING.getTotalLoadedClassCount();
    private long allocatedBytes;

    private long elapsedNs;
    private long classLoadingNs;
    private long stoppedAtNs;
    private @Nullable RunStoppedError stop;

    LongRun(RunMonitor monitor, long runId) {
        this.monitor = monitor;
        this.runId = runId;
        threadId = monitor.getThread().threadId();
        lastCpuNs = THREADS.getThreadCpuTime(threadId);
        startAllocatedBytes = THREADS.getThreadAllocatedBytes(threadId);
    }

    /** Loads the management classes, so that the first long run does not hold up other groups or fill the heap meanwhile. */
    static void loadClasses() {
        var _ = THREADS.getThreadInfo(Thread.currentThread().threadId());
        var _ = HeapMeter.getUsedBytes();
        var _ = HeapMeter.getOldGenerationBytes();
        var _ = HeapMeter.readLastCollection();
    }

    static long readAllocatedBytes() {
        return THREADS.getCurrentThreadAllocatedBytes();
    }

    /** Accounts for one tick, and stops the run if it exceeds a limit. */
    void update(boolean preemptive, boolean isProbe) {
        long cpuNs = THREADS.getThreadCpuTime(threadId);
        long intervalNs = isProbe ? Watchdog.PROBE_NS : Watchdog.TICK_NS;
        long chargeNs = Math.max(cpuNs - lastCpuNs, isBlocked() ? intervalNs : 0);
        long classCount = CLASS_LOADING.getTotalLoadedClassCount();
        elapsedNs += chargeNs;
        classLoadingNs += classCount == lastClassCount ? 0 : chargeNs;
        lastCpuNs = cpuNs;
        lastClassCount = classCount;
        if (stop != null) {

            return;
        }
        long timeoutMs = monitor.getTimeoutMs();
        String memoryViolation = findMemoryViolation();
        if (memoryViolation != null) {
            stopRun(memoryViolation, false);
        } else if (elapsedNs - Math.min(classLoadingNs, MAX_CLASS_LOADING_NS)
                > TimeUnit.MILLISECONDS.toNanos(timeoutMs)) {
            stopRun(
                    FailureText.describeTimeout(
                            monitor.isRunningHandler(), TimeUnit.NANOSECONDS.toMillis(elapsedNs), timeoutMs),
                    false);
        } else if (preemptive
                && (allocatedBytes > PREEMPTION_BYTES
                        || elapsedNs - Math.min(classLoadingNs, PREEMPTION_NS)
                                > (isProbe ? Watchdog.PROBE_NS : PREEMPTION_NS))
                && !monitor.getExtension().tryExtendSlice(chargeNs)) {
            stopRun("run exceeded its time slice", true);
        }
    }

    /** Returns the stop request if the run has ignored it for {@code durationNs}. */
    @Nullable
    RunStoppedError findIgnoredStop(long durationNs) {
        return elapsedNs - stoppedAtNs > durationNs + Math.min(classLoadingNs, MAX_CLASS_LOADING_NS) ? stop : null;
    }

    boolean hasLargeAllocation() {
        return THREADS.getThreadAllocatedBytes(threadId) - startAllocatedBytes > LARGE_ALLOCATION_BYTES;
    }

    /** Garbage is not limited. A run is stopped if the retained heap grows and the run allocated that much itself. */
    private @Nullable String findMemoryViolation() {
        long limitBytes = Math.max(HeapMeter.MAX_HEAP_BYTES / 8, (HeapMeter.MAX_HEAP_BYTES - minRetainedBytes) / 4)
                + monitor.getExtraMemoryBytes();
        allocatedBytes = THREADS.getThreadAllocatedBytes(threadId) - startAllocatedBytes;
        if (allocatedBytes <= Math.min(limitBytes, LARGE_ALLOCATION_BYTES)) {
            return null;
        }
        measureHeap();
        // During a concurrent cycle, G1 starts no collection for large arrays until they have exhausted the heap.
        if (HeapMeter.getOldGenerationBytes()
                > Math.max(HeapMeter.MAX_HEAP_BYTES / 2, retainedBytes + HeapMeter.MAX_HEAP_BYTES / 8)) {

            System.gc();
            measureHeap();
        }
        long growthBytes = Math.min(allocatedBytes, retainedBytes - minUsedBytes);
        return growthBytes <= limitBytes
                ? null
                : FailureText.OUT_OF_MEMORY + "it retained " + (growthBytes >> 20)
                        + " MiB; the limit for one run on this node is " + (limitBytes >> 20) + " MiB";
    }

    private void measureHeap() {
        HeapMeter.CollectionResult collection = HeapMeter.readLastCollection();
        if (!collection.equals(lastCollection)) {
            lastCollection = collection;
            minRetainedBytes = Math.min(minRetainedBytes, collection.usedBytes());
            minUsedBytes = Math.min(minUsedBytes, collection.usedBytes());
            retainedBytes =
                    collection.estimateRetainedBytes(allocatedBytes / (1 + TimeUnit.NANOSECONDS.toMillis(elapsedNs)));
        }
        // A concurrent cycle can free earlier garbage without a collection that reports it.
        long usedBytes = HeapMeter.getUsedBytes();
        minUsedBytes = Math.min(minUsedBytes, usedBytes);
        retainedBytes = Math.min(retainedBytes, usedBytes);
    }

    private boolean isBlocked() {
        ThreadInfo info = THREADS.getThreadInfo(threadId);
        return info != null && (info.getThreadState() != Thread.State.RUNNABLE || info.isInNative());
    }

    private void stopRun(String reason, boolean preemption) {
        stop = new RunStoppedError(reason, preemption);
        stoppedAtNs = elapsedNs;
        monitor.requestStop(runId, reason, preemption);
    }
}
