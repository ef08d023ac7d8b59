package io.postrider.server.history;

import io.postrider.protocol.history.HistoryFileName;
import io.postrider.replication.disk.DamagedFileException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds missing and damaged files while the peers still have good copies. Most history is never read, and followers read none. */
final class Scrubber {
    private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);

    /** Times the collection interval, the least time between the starts of two passes. */
    private static final int PASS_INTERVAL_FACTOR = 6;

    private final HistoryVolume volume;
    private final FileSet fileSet;
    private long listingTimeMs;
    private long passStartMs;
    private boolean isPassRunning;
    private boolean isStepRunning;

    // These belong to the disk thread.
    private final ArrayDeque<HistoryFile> remainingFiles = new ArrayDeque<>();
    private final Set<HistoryFileName> unreadableNames = new HashSet<>();
    private int blockIndex;

    Scrubber(HistoryVolume volume, FileSet fileSet) {
        this.volume = volume;
        this.fileSet = fileSet;
        listingTimeMs = volume.loop.getMonotonicMs();
        passStartMs = listingTimeMs;
    }

    /** One step for each tick bounds the load on the disk. */
    void onTick() {
        long nowMs = volume.loop.getMonotonicMs();
        long intervalMs = volume.settings.collectionIntervalMs();
        if (nowMs - listingTimeMs >= intervalMs) {
            listingTimeMs = nowMs;
            volume.queue.submitCleanup(fileSet::forgetMissingFiles);
        }
        if (isStepRunning || (!isPassRunning && nowMs - passStartMs < PASS_INTERVAL_FACTOR * intervalMs)) {
            return;
        }
        passStartMs = isPassRunning ? passStartMs : nowMs;
        isStepRunning = true;
        volume.queue.submitQuery(this::verifyNextBlocks, this::onStepEnded, exception -> {
            LOGGER.warn("Cannot verify history in {}: {}", fileSet.disk, exception.getMessage());
            onStepEnded(false);
        });
    }

    private void onStepEnded(boolean hasMore) {
        isStepRunning = false;
        isPassRunning = hasMore;
    }

    /** Returns whether the pass continues. */
    private boolean verifyNextBlocks() throws IOException {
        if (remainingFiles.isEmpty()) {
            remainingFiles.addAll(fileSet.getFiles());
        }
        for (long byteCount = 0; byteCount < volume.settings.stepBytes() && !remainingFiles.isEmpty(); ) {
            HistoryFile file = remainingFiles.removeFirst();
            int index = blockIndex;
            blockIndex = 0;
            if (!fileSet.getFiles().contains(file)) {
                continue;
            }
            try (HistoryFileReader reader = HistoryFileReader.openFile(fileSet.disk, file)) {
                while (index < file.blockCount() && byteCount < volume.settings.stepBytes()) {
                    byteCount += reader.readSection(index++).length();
                }
                if (index < file.blockCount()) {
                    remainingFiles.addFirst(file);
                    blockIndex = index;
                } else {
                    unreadableNames.remove(file.name());
                }
            } catch (DamagedFileException exception) {
                fileSet.markDamaged(file, exception);
            } catch (IOException exception) {
                // One failure can have a passing cause, such as a lack of file handles.
                if (unreadableNames.add(file.name())) {
                    LOGGER.warn(
                            "Cannot verify {} in {}: {}", file.name().format(), fileSet.disk, exception.getMessage());
                } else {
                    fileSet.markUnreadable(file, exception);
                }
            }
        }
        return !remainingFiles.isEmpty();
    }
}
