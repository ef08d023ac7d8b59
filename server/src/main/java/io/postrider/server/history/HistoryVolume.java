package io.postrider.server.history;

import io.postrider.core.log.PageAllocator;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.history.HistoryFileName;
import io.postrider.protocol.history.HistoryState;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.replication.api.Replica;
import io.postrider.replication.disk.DamagedFileException;
import io.postrider.replication.disk.Disk;
import io.postrider.replication.disk.DiskFile;
import io.postrider.replication.disk.DiskQueue;
import io.postrider.routing.access.Router;
import io.postrider.server.node.config.HistorySettings;
import io.postrider.server.node.config.LoopEnvironment;
import io.postrider.server.node.config.NodeSettings;
import io.postrider.server.node.discovery.AddressBook;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The history files of one event loop's directory. When the disk fills, it evicts the oldest before the log has to refuse sends. */
public final class HistoryVolume {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryVolume.class);

    // The free space in units of the log's reserve. The distance between them keeps evicted files from being copied
    // again.
    private static final double EVICTION_FACTOR = 1.5;
    private static final double COPY_FACTOR = 1.6;

    /** Below this, garbage is collected without a delay. */
    private static final double COLLECTION_FACTOR = 3;

    /** Replaces {@link #EVICTION_FACTOR} while a collection is freeing space. */
    private static final double DEFERRED_EVICTION_FACTOR = 1.25;

    final EventLoop loop;
    final DiskQueue queue;
    final PageAllocator pages;
    final HistorySettings settings;

    private final Disk disk;
    private final long reserveBytes;
    private final Map<Integer, FileSet> fileSets = new ConcurrentSkipListMap<>();
    private final Map<Integer, HistoryReplica> replicas = new TreeMap<>();
    private final AtomicInteger collectionCount = new AtomicInteger();
    private volatile boolean isSpaceShort;
    private boolean isCheckingSpace;

    /** When the newest evicted event was accepted, or 0 if there was no recent eviction. */
    private long evictedMaxMs;

    private long evictionTimeMs;

    /** Reads the footers of all files, which blocks. */
    public HistoryVolume(LoopEnvironment environment, NodeSettings nodeSettings, Consumer<IOException> onFatalError)
            throws IOException {
        loop = environment.loop();
        disk = environment.disk();
        pages = environment.pages();
        settings = nodeSettings.history();
        // A snapshot is written on the same executor, and therefore becomes durable after the events that it no longer
        // has.
        queue = new DiskQueue(loop, environment.bulkExecutor(), onFatalError);
        reserveBytes = nodeSettings.replication().computeReserveBytes(disk.getTotalBytes());
        for (String fileName : disk.listFiles()) {
            if (fileName.startsWith(HistoryFileName.PREFIX)) {
                loadFile(fileName);
            }
        }
    }

    public HistoryReplica openReplica(Replica replica, Router router, AddressBook addresses, NodeInfo self) {
        FileSet fileSet = fileSets.computeIfAbsent(replica.getShardId(), _ -> new FileSet(disk));
        HistoryReplica history = new HistoryReplica(this, fileSet, new HistoryPeers(replica, router, addresses, self));
        replicas.put(replica.getShardId(), history);
        return history;
    }

    public @Nullable HistoryReplica findReplica(int shardId) {
        return replicas.get(shardId);
    }

    public void deleteReplica(int shardId) {
        HistoryReplica replica = replicas.remove(shardId);
        FileSet fileSet = fileSets.remove(shardId);
        if (fileSet != null && (replica == null || replica.close())) {
            queue.submitCleanup(() -> fileSet.deleteFiles(_ -> true));
        }
    }

    /** Deletes the files that a crash during the deletion of a replica has left. All replicas must have been opened. */
    public void deleteOrphans() {
        fileSets.keySet().stream()
                .filter(shardId -> !replicas.containsKey(shardId))
                .toList()
                .forEach(this::deleteReplica);
    }

    public void onTick() {
        replicas.values().forEach(HistoryReplica::onTick);
        if (!isCheckingSpace && fileSets.values().stream().anyMatch(set -> set.sumEventBytes() > 0)) {
            isCheckingSpace = true;
            queue.submitQuery(
                    this::evictFiles,
                    maxMs -> {
                        isCheckingSpace = false;
                        recordEviction(maxMs);
                    },
                    queue::reportFatalError);
        }
    }

    /** Describes evictions and incomplete replicas. */
    public List<String> listProblems(String nodeName) {
        List<String> problems = new ArrayList<>();
        if (evictedMaxMs != 0 && loop.getMonotonicMs() - evictionTimeMs < settings.warningMs()) {
            problems.add("the disk of " + nodeName + " is short of space, and has evicted history up to "
                    + Instant.ofEpochMilli(evictedMaxMs) + "; add space, or shorten the retention");
        }
        replicas.forEach((shardId, replica) -> {
            if (replica.isCopying()) {
                problems.add(nodeName + " is copying the history of shard " + shardId + " from its peers");
            } else if (replica.getState(0) == HistoryState.SHORT_OF_SPACE) {
                problems.add("the disk of " + nodeName + " has no space for all history of shard " + shardId
                        + ", so no replica of that shard can be drained to it; add space, or shorten the retention");
            }
        });
        return problems;
    }

    boolean isSpaceShort() {
        return isSpaceShort;
    }

    /** Defers evictions until the returned task runs. */
    Runnable beginCollection() {
        collectionCount.incrementAndGet();
        return collectionCount::decrementAndGet;
    }

    long drawFileId() {
        return loop.getRandom().nextLong();
    }

    void runAfterQueuedWork(Runnable callback) {
        queue.submitUpdate(() -> {}, callback, callback);
    }

    /** {@code maxMs} is the time of the newest evicted event, or 0 if there is none. */
    void recordEviction(long maxMs) {
        if (maxMs != 0) {
            if (evictedMaxMs == 0 || loop.getMonotonicMs() - evictionTimeMs >= settings.warningMs()) {
                LOGGER.warn("{} is short of space, so its oldest history is evicted", disk);
            }
            evictedMaxMs = Math.max(evictedMaxMs, maxMs);
            evictionTimeMs = loop.getMonotonicMs();
        }
    }

    /** Disk thread. */
    boolean hasSpaceWithoutEviction(long byteCount) throws IOException {
        return disk.getFreeBytes() - byteCount >= COPY_FACTOR * reserveBytes;
    }

    /** Disk thread. Returns whether a new file leaves the log its reserve. */
    boolean hasSpaceAboveReserve(long byteCount) throws IOException {
        return disk.getFreeBytes() - byteCount >= reserveBytes;
    }

    /** Disk thread. Deletes the oldest files while space is short, and returns the time of their newest event, or 0. */
    long evictFiles() throws IOException {
        long maxMs = 0;
        long freeBytes = disk.getFreeBytes();
        isSpaceShort = freeBytes < COLLECTION_FACTOR * reserveBytes;
        double factor = collectionCount.get() > 0 ? DEFERRED_EVICTION_FACTOR : EVICTION_FACTOR;
        // Some file systems report the space of a deleted file only later.
        for (long neededBytes = (long) (factor * reserveBytes) - freeBytes; neededBytes > 0; ) {
            Map.Entry<FileSet, HistoryFile> oldest = fileSets.values().stream()
                    .flatMap(set -> set
                            .streamAllFiles()
                            .filter(file -> file.eventBytes() > 0)
                            .min(Comparator.comparingLong(
                                    file -> file.getPositions().fromOffset()))
                            .stream()
                            .map(file -> Map.entry(set, file)))
                    .min(Comparator.comparingLong(entry -> entry.getValue().maxMs()))
                    .orElse(null);
            if (oldest == null) {
                break;
            }
            oldest.getKey().deleteFiles(oldest.getValue()::equals);
            neededBytes -= oldest.getValue().fileBytes();
            maxMs = Math.max(maxMs, oldest.getValue().maxMs());
        }
        return maxMs;
    }

    private void loadFile(String fileName) throws IOException {
        HistoryFileName name = HistoryFileName.parse(fileName);
        if (name == null) {
            disk.deleteFile(fileName);
            return;
        }
        try (DiskFile file = disk.openFile(fileName)) {
            HistoryFile info = HistoryFile.readFooter(name, file);
            fileSets.computeIfAbsent(name.shardId(), _ -> new FileSet(disk)).addFile(info);
        } catch (DamagedFileException exception) {
            LOGGER.warn("{} in {}; it will be copied from a peer", exception.getMessage(), disk);
            disk.deleteFile(fileName);
        }
    }
}
