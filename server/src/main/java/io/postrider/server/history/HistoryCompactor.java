package io.postrider.server.history;

import io.postrider.core.shard.history.state.HistoryArchive;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Frees the space of a replica's discarded events and bounds the number of its files, with one {@link Rewrite} at a time. */
final class HistoryCompactor {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryCompactor.class);

    /** A collection starts when this part of the events is discarded. */
    private static final int GARBAGE_DIVISOR = 5;

    private static final int MAX_MERGE_WIDTH = 16;

    private final HistoryVolume volume;
    private final FileSet fileSet;
    private final HistoryReplica replica;

    /** The part of all that the shard has discarded which earlier collections account for, or -1 before the first check. */
    private long collectedBytes = -1;

    private long nextCheckMs;
    private boolean isRunning;

    HistoryCompactor(HistoryVolume volume, FileSet fileSet, HistoryReplica replica) {
        this.volume = volume;
        this.fileSet = fileSet;
        this.replica = replica;
        nextCheckMs = volume.loop.getMonotonicMs();
    }

    void onTick(HistoryArchive.Owner owner) {
        if (isRunning || (volume.loop.getMonotonicMs() - nextCheckMs < 0 && !volume.isSpaceShort())) {
            return;
        }
        long position = owner.getPosition();
        long storedBytes = replica.getStoredBytes();
        long discardedBytes = position - owner.measureLiveBytes();
        collectedBytes = Math.clamp(collectedBytes < 0 ? position - storedBytes : collectedBytes, 0, discardedBytes);
        long garbageBytes = discardedBytes - collectedBytes;
        isRunning = true;
        if (garbageBytes * GARBAGE_DIVISOR > storedBytes || (discardedBytes == position && storedBytes > 0)) {
            Long2LongMap firstOffsets = owner.copyFirstOffsets();
            long neededBytes = discardedBytes == position ? Long.MAX_VALUE : garbageBytes - garbageBytes / 4;
            Runnable endCollection = volume.beginCollection();
            Runnable onCollected = () -> {
                endCollection.run();
                mergeFiles(position);
            };
            replica.flushEvents();
            volume.runAfterQueuedWork(() -> collectGarbage(
                    fileSet.streamAllFiles()
                            .filter(file ->
                                    file.eventBytes() > 0 && file.getPositions().beforeOffset() <= position)
                            .sorted(Comparator.comparingLong(
                                    file -> file.getPositions().fromOffset()))
                            .iterator(),
                    firstOffsets,
                    neededBytes,
                    () -> {
                        collectedBytes = discardedBytes;
                        onCollected.run();
                    },
                    onCollected));
        } else {
            mergeFiles(position);
        }
    }

    /** The oldest files come first, and usually have all garbage, so most collections end early. */
    private void collectGarbage(
            Iterator<HistoryFile> files,
            Long2LongMap firstOffsets,
            long neededBytes,
            Runnable onAllVisited,
            Runnable onEnoughFreed) {
        if (!files.hasNext()) {
            onAllVisited.run();
        } else if (neededBytes <= 0) {
            onEnoughFreed.run();
        } else {
            rewriteFiles(List.of(files.next()), firstOffsets, freedBytes -> {
                collectedBytes += freedBytes;
                collectGarbage(files, firstOffsets, neededBytes - freedBytes, onAllVisited, onEnoughFreed);
            });
        }
    }

    /** A merge keeps discarded events too, because a copy of all first offsets stalls the event loop. */
    private void mergeFiles(long position) {
        List<HistoryFile> inputs = chooseMerge(listFiles(position));
        if (inputs.isEmpty()) {
            finishRun();
            return;
        }
        rewriteFiles(inputs, null, _ -> {
            if (fileSet.getFiles().contains(inputs.getFirst())) {
                finishRun();
            } else {
                mergeFiles(position);
            }
        });
    }

    private void finishRun() {
        isRunning = false;
        nextCheckMs = volume.loop.getMonotonicMs() + volume.settings.collectionIntervalMs();
    }

    /** A later file can have mailboxes that the state at {@code position} does not know yet. */
    private List<HistoryFile> listFiles(long position) {
        return fileSet.getFiles().stream()
                .filter(file -> file.getPositions().beforeOffset() <= position)
                .toList();
    }

    /** Returns the adjacent files whose merge costs least for each file that it removes. Without an excess, it must cost nothing. */
    private List<HistoryFile> chooseMerge(List<HistoryFile> files) {
        long maxBytes = files.size() > volume.settings.maxFileCount() ? volume.settings.maxFileBytes() : 0;
        List<HistoryFile> best = List.of();
        double bestCost = Double.MAX_VALUE;
        for (int first = 0; first < files.size(); first++) {
            long byteCount = files.get(first).eventBytes();
            for (int last = first + 1; last < Math.min(files.size(), first + MAX_MERGE_WIDTH); last++) {
                byteCount += files.get(last).eventBytes();
                if (byteCount > maxBytes
                        || files.get(last).getPositions().fromOffset()
                                > files.get(last - 1).getPositions().beforeOffset()) {
                    break;
                }
                double cost = (byteCount + 1.0) / (last - first);
                if (cost < bestCost) {
                    best = files.subList(first, last + 1);
                    bestCost = cost;
                }
            }
        }
        return best;
    }

    private void rewriteFiles(List<HistoryFile> inputs, @Nullable Long2LongMap firstOffsets, LongConsumer onEnded) {
        runSteps(new Rewrite(volume, fileSet, inputs, firstOffsets, volume.drawFileId()), onEnded);
    }

    private void runSteps(Rewrite rewrite, LongConsumer onEnded) {
        Runnable endRewrite = () -> {
            volume.queue.submitCleanup(rewrite::close);
            onEnded.accept(rewrite.getFreedBytes());
        };
        volume.queue.submitQuery(
                rewrite::runStep,
                hasEnded -> volume.loop.executeInBackground(hasEnded ? endRewrite : () -> runSteps(rewrite, onEnded)),
                exception -> {
                    LOGGER.warn("Cannot rewrite history files in {}: {}", fileSet.disk, exception.getMessage());
                    endRewrite.run();
                });
    }
}
