package io.postrider.replication.store;

import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.topology.Membership;
import io.postrider.replication.api.HostEnvironment;
import io.postrider.replication.disk.DiskQueue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The logs of all shards of one event loop, interleaved in shared segments. */
public final class SegmentStore {
    private static final int IDLE_SPACE_CHECK_TICKS = 16;
    private static final long FAST_BYTES_PER_TICK = 7 << 20;

    private final HostEnvironment environment;
    private final DiskQueue logQueue;
    private final DiskQueue bulkQueue;
    private final SegmentPool pool;
    private final SnapshotFilePool snapshotFiles;
    private final LogWriter writer;
    private final ReserveFile reserveFile;
    private final EntryCache.Budget cacheBudget;
    private final Map<Integer, ShardLog> logs = new TreeMap<>();
    private final long reserveBytes;
    private final long copyTimeMs;
    private final long startTimeMs;
    private long freeBytes;
    private long segmentTickCount;
    private long batchCountAtSpaceCheck;
    private int ticksSinceSpaceCheck;
    private boolean isCheckingSpace;
    private boolean isReleasing;

    /** Reads the directory, which blocks. Unless the log ends at the watermark, every shard is marked as recovering. */
    public SegmentStore(HostEnvironment environment, Consumer<IOException> onFatalError) throws IOException {
        this.environment = environment;
        logQueue = new DiskQueue(environment.loop(), environment.logExecutor(), onFatalError);
        bulkQueue = new DiskQueue(environment.loop(), environment.bulkExecutor(), onFatalError);
        cacheBudget = new EntryCache.Budget(environment.settings().cacheBytes());
        pool = new SegmentPool(environment, bulkQueue);
        snapshotFiles = new SnapshotFilePool(environment, bulkQueue);
        LogReplay replay;
        try {
            replay = new LogReplay(pool.openFiles(), environment.disk().readWatermark());
        } catch (MalformedDataException exception) {
            throw new IOException(
                    "a segment in " + environment.disk() + " is malformed: " + exception.getMessage(), exception);
        }
        if (replay.isDiskCurrent()) {
            // Otherwise each further crash could add a batch after the watermark.
            environment.disk().writeWatermark(replay.getLastBatchWatermark());
        }
        writer = new LogWriter(environment, logQueue, pool.startSegment(), this::onLogWriteRefused);
        replay.getStates()
                .forEach((shardId, state) ->
                        logs.put(shardId, new ShardLog(this, state, replay.getIndex(shardId), replay.isDiskCurrent())));
        writeCheckpoint();
        deleteUnusedSnapshots();
        reserveBytes =
                environment.settings().computeReserveBytes(environment.disk().getTotalBytes());
        freeBytes = environment.disk().getFreeBytes();
        reserveFile = new ReserveFile(environment, bulkQueue, isDiskFull());
        startTimeMs = environment.loop().getWallClockMs();
        copyTimeMs = environment.disk().readCopyTimeMs(startTimeMs, !logs.isEmpty());
    }

    /** Returns the logs in the order of their shard ids, including those of deleted replicas. */
    public List<ShardLog> listLogs() {
        return List.copyOf(logs.values());
    }

    public @Nullable ShardLog findLog(int shardId) {
        return logs.get(shardId);
    }

    /** Creates an empty log that is marked as recovering. */
    public ShardLog createLog(Membership membership) {
        ShardLog log = new ShardLog(
                this,
                new ShardState(0, 0, 0, 0, true, membership, null, List.of(), false, null, List.of()),
                new EntryIndex(),
                false);
        logs.put(membership.shardId(), log);
        log.saveState();
        return log;
    }

    /** Returns the total size of the shards' snapshots. */
    public long getSnapshotBytes() {
        long byteCount = 0;
        for (ShardLog log : logs.values()) {
            SnapshotInfo snapshot = log.getSnapshot();
            byteCount += snapshot == null ? 0 : snapshot.byteCount();
        }
        return byteCount;
    }

    public SnapshotFilePool getSnapshotFiles() {
        return snapshotFiles;
    }

    public long getCopyTimeMs() {
        return copyTimeMs;
    }

    public boolean isNewCopy() {
        return copyTimeMs == startTimeMs;
    }

    public DiskQueue getBulkQueue() {
        return bulkQueue;
    }

    /** Runs {@code callback} in a later task, once all changes made so far are durable. */
    public void runWhenDurable(Runnable callback) {
        writer.runWhenDurable(callback);
    }

    public boolean isDiskFull() {
        return freeBytes < reserveBytes;
    }

    public boolean isDiskSaturated() {
        return writer.isDiskSaturated();
    }

    /** The second half of the reserve is for the shards that cannot commit without this disk. */
    public boolean isReserveLow() {
        return freeBytes < reserveBytes / 2;
    }

    /** The last quarter of the reserve is for the log, and for small downloads. */
    public boolean hasSpaceForSnapshots() {
        return freeBytes >= reserveBytes / 4;
    }

    /** A follower that a backlog has filled frees its disk only by installing a later snapshot. */
    public boolean hasSpaceForDownload(long byteCount) {
        return hasSpaceForSnapshots() || byteCount <= getSnapshotSpaceBytes();
    }

    public long getSnapshotSpaceBytes() {
        return Math.max(freeBytes - reserveBytes / 4, freeBytes / 2);
    }

    public void onTick() {
        releaseSegments();
        pool.onTick(isDiskFull());
        snapshotFiles.onTick(isDiskFull());
        ticksSinceSpaceCheck++;
        segmentTickCount++;
        boolean isActive = isDiskFull() || writer.getLastBatchNumber() != batchCountAtSpaceCheck;
        if (!isCheckingSpace && (isActive || ticksSinceSpaceCheck >= IDLE_SPACE_CHECK_TICKS)) {
            isCheckingSpace = true;
            ticksSinceSpaceCheck = 0;
            batchCountAtSpaceCheck = writer.getDurableBatchCount();
            bulkQueue.submitQuery(environment.disk()::getFreeBytes, this::onSpaceChecked, _ -> onSpaceChecked(0));
        }
    }

    /** Recycles the segments that no shard needs, once the changes that made them unnecessary are durable. */
    public void releaseSegments() {
        long neededSequence = writer.getSegment().header().sequence();
        for (ShardLog log : logs.values()) {
            neededSequence = Math.min(neededSequence, log.getFirstNeededSequence());
        }
        if (isReleasing || neededSequence <= pool.getFirstSequence()) {
            return;
        }
        isReleasing = true;
        long sequence = neededSequence;
        runWhenDurable(() -> {
            isReleasing = false;
            logs.values().forEach(log -> log.removeEntriesBeforeSegment(sequence));
            pool.releaseSegmentsBefore(sequence);
        });
    }

    public void close() {
        writer.close();
        logQueue.close();
        bulkQueue.close();
        reserveFile.close();
        pool.listFiles().forEach(file -> logQueue.submitCleanup(file::close));
    }

    LogWriter getWriter() {
        return writer;
    }

    EntryCache.Budget getCacheBudget() {
        return cacheBudget;
    }

    /** Starts a new segment unless {@code byteCount} more bytes fit. A file grows if they do not fit there either. */
    void reserveSpace(long byteCount) {
        long end = writer.getPosition() + byteCount + LogRecord.HEADER_BYTES;
        long capacity = writer.getSegment().file().getCapacity();
        if (end > capacity) {
            writer.switchSegment(pool.startSegment());
            segmentTickCount = 0;
            writeCheckpoint();
        } else if (end > capacity / 16 && !isDiskFull() && !isFillingFast()) {
            pool.prepareSpare(2.0 * end / capacity);
        }
    }

    /** Preallocation writes every byte twice, which at this rate costs more latency than syncing a growing file. */
    private boolean isFillingFast() {
        return writer.getPosition() > (segmentTickCount + 1) * FAST_BYTES_PER_TICK;
    }

    /** Releases the file of a snapshot once the state that no longer refers to it is durable. */
    void releaseSnapshot(int shardId, SnapshotInfo snapshot) {
        String name = SnapshotInfo.getFileName(shardId, snapshot.fileId());
        runWhenDurable(() -> snapshotFiles.releaseFile(name, snapshot.byteCount(), isDiskFull()));
    }

    private void onSpaceChecked(long byteCount) {
        isCheckingSpace = false;
        freeBytes = byteCount;
        if (!isDiskFull()) {
            reserveFile.allocateSpace();
        }
    }

    private void onLogWriteRefused() {
        reserveFile.releaseSpace();
    }

    private void writeCheckpoint() {
        logs.values().forEach(log -> writer.appendRecord(log.createStateRecord()));
    }

    private void deleteUnusedSnapshots() throws IOException {
        List<String> names = new ArrayList<>(environment.disk().listFiles());
        for (ShardLog log : logs.values()) {
            SnapshotInfo snapshot = log.getSnapshot();
            if (snapshot != null) {
                names.remove(SnapshotInfo.getFileName(log.getShardId(), snapshot.fileId()));
            }
        }
        for (String name : names) {
            if (name.startsWith(SnapshotInfo.FILE_PREFIX)) {
                environment.disk().deleteFile(name);
            }
        }
    }
}
