package io.postrider.script.remote;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the node's largest worker before the machine or container runs out of memory. The limits of all workers together exceed
 * that memory, and the kernel would first evict the node's code, and then kill a whole container. A worker holds nothing that is
 * committed only there.
 */
public final class WorkerMemoryGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerMemoryGuard.class);

    /** About the rate at which one thread touches new memory. */
    private static final long MAX_GROWTH_BYTES_PER_MS = 2 << 20;

    private static final long MIN_INTERVAL_MS = 20;
    private static final long MAX_INTERVAL_MS = 2000;

    /** The time in which the kernel frees the memory of a killed process. */
    private static final long RELEASE_MS = 500;

    private WorkerMemoryGuard() {}

    public static void start() {
        Thread.ofPlatform().name("worker-memory").daemon().start(() -> {
            List<Supplier<MemorySpace>> readers = MemorySpace.createReaders(Path.of("/"));
            while (!readers.isEmpty()) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(checkSpace(MemorySpace.readScarcest(readers))));
            }
        });
    }

    /** Returns the time until the next check. */
    static long checkSpace(MemorySpace space) {
        long spareBytes = space.availableBytes() - Math.clamp(space.totalBytes() / 32, 64 << 20, 1 << 30);
        if (spareBytes >= 0) {
            return Math.clamp(spareBytes / MAX_GROWTH_BYTES_PER_MS, MIN_INTERVAL_MS, MAX_INTERVAL_MS);
        }
        WorkerProcess largest = null;
        long largestBytes = 0;
        long totalBytes = 0;
        for (WorkerProcess worker : WorkerProcess.RUNNING) {
            long byteCount = worker.readResidentBytes();
            totalBytes += byteCount;
            if (byteCount > largestBytes) {
                largest = worker;
                largestBytes = byteCount;
            }
        }
        // Small workers are not the cause, and their successors would need as much.
        if (largest == null || totalBytes < Math.max(space.totalBytes() / 16, 192 << 20)) {
            return 5 * MIN_INTERVAL_MS;
        }
        largest.killForMemory();
        LOGGER.warn(
                "Ended a handler worker with {} MiB, because only {} of the {} MiB of this machine or container were available",
                largestBytes >> 20,
                space.availableBytes() >> 20,
                space.totalBytes() >> 20);
        return RELEASE_MS;
    }
}
