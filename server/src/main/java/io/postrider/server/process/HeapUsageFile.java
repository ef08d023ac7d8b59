package io.postrider.server.process;

import io.postrider.core.heap.HeapBudget;
import io.postrider.core.heap.HeapLevel;
import io.postrider.protocol.log.HeapUsage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the usage of a full heap over a restart. Otherwise the first shard that has loaded could fill the space of those that
 * still load. The file is only a hint.
 */
final class HeapUsageFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeapUsageFile.class);

    /** A node with a shard that lacks a quorum does not count as serving, although it has loaded everything. */
    private static final long MAX_LOADING_NS = TimeUnit.MINUTES.toNanos(3);

    private final Path file;
    private final HeapBudget budget;
    private final long startNs = System.nanoTime();
    private long savedBytes;
    private boolean hadShortage;

    HeapUsageFile(Path directory, HeapBudget budget) {
        file = directory.resolve("heap-usage");
        this.budget = budget;
        try {
            savedBytes = Long.parseLong(Files.readString(file).strip());
        } catch (IOException | NumberFormatException _) {
            savedBytes = 0;
        }
        budget.setMinUsedBytes(savedBytes);
    }

    /** Also logs the start and the end of a shortage. */
    void updateFile(boolean isServing) {
        if (isServing || System.nanoTime() - startNs > MAX_LOADING_NS) {
            budget.setMinUsedBytes(0);
        }
        HeapUsage usage = budget.getUsage();
        boolean hasShortage = budget.checkSpace() != null;
        if (hasShortage != hadShortage) {
            hadShortage = hasShortage;
            LOGGER.warn(
                    "{} new state: the heap {}",
                    hasShortage ? "Refusing" : "No longer refusing",
                    HeapBudget.describeUsage(usage, HeapLevel.CREATION));
        }
        long byteCount = usage.usedBytes() > usage.maxBytes() / 2 ? usage.usedBytes() : 0;
        if (Math.abs(byteCount - savedBytes) > usage.maxBytes() / 256) {
            try {
                Files.writeString(file, byteCount + "\n");
                savedBytes = byteCount;
            } catch (IOException exception) {
                LOGGER.debug("Cannot write {}", file, exception);
            }
        }
    }
}
