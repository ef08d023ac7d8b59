package io.postrider.agent.spool;

import io.postrider.agent.support.AgentLog;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Slice;
import io.postrider.transport.FileErrors;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The agent's durable state: queues and small tables in one write-ahead log with group commit. Only the loop may use it.
 *
 * <p>The changes of one loop task are in one frame, so they are atomic, and frames become durable in order. Each segment starts
 * with a snapshot of all but the queues' items, so an earlier one is needed only while it has an item.
 */
public final class Spool implements AutoCloseable {
    private static final int FORMAT_VERSION = 2;
    private static final int MIN_SEGMENT_BYTES = 256 << 10;
    private static final int MAX_SEGMENT_BYTES = 64 << 20;
    private static final int SEGMENTS_PER_CAPACITY = 128;
    private static final int MAX_FRAME_BYTES = 1 << 20;
    private static final int RECENT_FRAME_COUNT = 6;

    /** A sync costs as much CPU time as ten messages. One after a pause starts at once. */
    private static final long MIN_COMMIT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private final Path directory;
    private final long capacityBytes;
    private final int segmentBytes;
    private final Scheduler loop;
    private final AgentLog log;
    private final FileChannel lockFile;
    private final FrameWriter writer;
    private final Int2ObjectLinkedOpenHashMap<Segment> segments = new Int2ObjectLinkedOpenHashMap<>();
    private final Map<Integer, Map<String, byte[]>> tables = new HashMap<>();
    private final Map<Long, SpoolQueue> queues = new LinkedHashMap<>();
    private long nextQueueId = 1;
    private long liveBytes;
    private int snapshotBytes;

    private Frame openFrame;
    private @Nullable Frame syncingFrame;

    /** The latest frames, newest first, including the open one. Their items are about to be sent, which then needs no read. */
    private final ArrayDeque<Frame> recentFrames = new ArrayDeque<>();

    private boolean isCommitScheduled;
    private long nextCommitNs = System.nanoTime();

    /** Runs a task on the loop. Any thread may call it. */
    public interface Scheduler {
        void scheduleTask(long delayNs, Runnable task);
    }

    private static final class Frame {
        final Segment segment;
        final int offset;
        final ByteWriter bytes = new ByteWriter(4096);
        final List<Runnable> callbacks = new ArrayList<>();

        Frame(Segment segment) {
            this.segment = segment;
            offset = segment.size;
            bytes.reserve(Segment.FRAME_HEADER_BYTES);
        }

        boolean isEmpty() {
            return bytes.getSize() == Segment.FRAME_HEADER_BYTES;
        }

        boolean containsRecord(Segment recordSegment, int recordOffset) {
            return recordSegment == segment && recordOffset >= offset && recordOffset < offset + bytes.getSize();
        }
    }

    /** Locks {@code directory} and recovers its state. Queues may hold about {@code capacityBytes}. */
    public Spool(Path directory, long capacityBytes, Scheduler loop, AgentLog log) throws IOException {
        this.directory = directory;
        this.capacityBytes = capacityBytes;
        this.loop = loop;
        this.log = log;
        segmentBytes = Math.clamp(capacityBytes / SEGMENTS_PER_CAPACITY, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
        Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        lockFile = FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (lockFile.tryLock() == null) {
                throw new IOException(directory + " is in use by another agent");
            }
            recoverState();
        } catch (IOException | RuntimeException exception) {
            closeFiles();
            throw exception;
        }
        writer = new FrameWriter(directory, segmentBytes + 2 * MAX_FRAME_BYTES, log);
        openFrame = startSegment();
        recentFrames.push(openFrame);
    }

    public <V> SpoolTable<V> openTable(SpoolTable.Id id, Class<V> type) {
        return new SpoolTable<>(this, id.ordinal(), Codec.of(type), getEntries(id.ordinal()));
    }

    public SpoolQueue createQueue() {
        SpoolQueue queue = getOrAddQueue(nextQueueId);
        writeRecord(queue.getBounds());
        return queue;
    }

    public SpoolQueue getQueue(long id) {
        return Objects.requireNonNull(queues.get(id));
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    /** Returns why {@code queue} cannot take an item, or null. The last eighth is for short queues, so that a stalled one stops no other. */
    public @Nullable String checkSpace(SpoolQueue queue, int itemBytes) {
        String writeFailure = writer.getWriteFailure();
        if (writeFailure != null) {
            return writeFailure;
        }
        long limitBytes = queue.getByteCount() > capacityBytes / 256 ? capacityBytes / 8 * 7 : capacityBytes;
        return liveBytes + itemBytes <= limitBytes
                ? null
                : directory + " is full: it holds " + liveBytes + " bytes, and --spool-size is " + capacityBytes;
    }

    /** Returns whether producers should wait for {@link #runAfterSync}. */
    public boolean isCongested() {
        return openFrame.bytes.getSize() > MAX_FRAME_BYTES;
    }

    /** Runs {@code callback} once all earlier changes are durable, which may be at once. */
    public void runAfterSync(Runnable callback) {
        Frame frame = openFrame.isEmpty() ? syncingFrame : openFrame;
        if (frame == null) {
            callback.run();
        } else {
            frame.callbacks.add(callback);
            scheduleCommit();
        }
    }

    /** Deletes the segments without items, and compacts one if they waste as much space as they use. Call it periodically. */
    public void reclaimSpace() {
        writer.restoreReserve();
        List<Segment> sealed = segments.values().stream()
                .filter(segment ->
                        segment != openFrame.segment && (syncingFrame == null || segment != syncingFrame.segment))
                .toList();
        long wastedBytes = sealed.stream()
                .filter(segment -> segment.liveBytes > 0)
                .mapToLong(segment -> segment.size - segment.liveBytes)
                .sum();
        if (wastedBytes > (writer.isDiskFull() ? 0 : liveBytes + 2L * segmentBytes) && !isCongested()) {
            sealed.stream()
                    .filter(segment -> segment.liveBytes > 0 && segment.liveBytes < segment.size / 2)
                    .min(Comparator.comparingLong(segment -> segment.liveBytes))
                    .ifPresent(this::relocateItems);
        }
        for (Segment segment : sealed) {
            if (segment.isDamaged) {
                salvageItems(segment);
            }
            if (segment.liveBytes == 0) {
                segments.remove(segment.id);
                runAfterSync(() -> writer.deleteSegment(segment));
            } else {
                releaseDescriptor(segment);
            }
        }
    }

    void writeRecord(SpoolRecord record) {
        SpoolRecord.CODEC.write(openFrame.bytes, record);
        scheduleCommit();
    }

    void writeItem(SpoolQueue queue, SpoolRecord.Append record) {
        int start = openFrame.bytes.getSize();
        writeRecord(record);
        int length = openFrame.bytes.getSize() - start;
        queue.setAddress(
                record.index(),
                createAddress(openFrame.segment, openFrame.offset + start),
                length,
                Segment.computeChecksum(openFrame.bytes.getArray(), start, length));
    }

    /** Returns null if the record is damaged. */
    @Nullable
    Slice readItem(long address, int length, int checksum) {
        Segment segment = segments.get((int) (address >>> Integer.SIZE));
        int offset = (int) address;
        try {
            Slice record = readRecord(segment, offset, length, checksum);
            if (record == null) {
                segment.isDamaged = true;
                log.printLine(segment.path + " is corrupt in the record at offset " + offset + ", whose item is lost");
                return null;
            }
            return ((SpoolRecord.Append) SpoolRecord.CODEC.decode(record)).item();
        } catch (IOException exception) {
            throw FileErrors.createReadError(segment.path, exception);
        }
    }

    private @Nullable Slice readRecord(Segment segment, int offset, int length, int checksum) throws IOException {
        for (Frame frame : recentFrames) {
            if (frame.containsRecord(segment, offset)) {
                return new Slice(frame.bytes.getArray(), offset - frame.offset, length);
            }
        }
        return segment.readBytes(offset, length, checksum);
    }

    void deleteQueue(SpoolQueue queue) {
        queues.remove(queue.getId());
        writeRecord(new SpoolRecord.DeleteQueue(queue.getId()));
    }

    void addLiveBytes(long address, int byteCount) {
        if (address != 0) {
            segments.get((int) (address >>> Integer.SIZE)).liveBytes += byteCount;
            liveBytes += byteCount;
        }
    }

    private static long createAddress(Segment segment, int offset) {
        return (long) segment.id << Integer.SIZE | offset;
    }

    private Map<String, byte[]> getEntries(int tableId) {
        return tables.computeIfAbsent(tableId, _ -> new LinkedHashMap<>());
    }

    private SpoolQueue getOrAddQueue(long id) {
        nextQueueId = Math.max(nextQueueId, id + 1);
        return queues.computeIfAbsent(id, _ -> new SpoolQueue(this, id));
    }

    private void scheduleCommit() {
        if (!isCommitScheduled && syncingFrame == null) {
            isCommitScheduled = true;
            loop.scheduleTask(nextCommitNs - System.nanoTime(), this::commitFrame);
        }
    }

    private void commitFrame() {
        isCommitScheduled = false;
        nextCommitNs = System.nanoTime() + MIN_COMMIT_INTERVAL_NS;
        Frame frame = openFrame;
        syncingFrame = frame;
        frame.segment.size += frame.bytes.getSize();
        // Only a segment that has ended can be deleted.
        int limitBytes = 2 * snapshotBytes + (writer.isDiskFull() ? MIN_SEGMENT_BYTES / 4 : segmentBytes);
        openFrame =
                frame.segment.size > limitBytes || frame.segment.isDamaged ? startSegment() : new Frame(frame.segment);
        recentFrames.push(openFrame);
        if (recentFrames.size() > RECENT_FRAME_COUNT) {
            recentFrames.removeLast();
        }
        writer.writeFrame(
                frame.segment,
                frame.offset,
                frame.bytes.getArray(),
                frame.bytes.getSize(),
                () -> loop.scheduleTask(0, () -> finishCommit(frame)));
    }

    private void finishCommit(Frame frame) {
        syncingFrame = null;

        if (!openFrame.isEmpty()) {
            scheduleCommit();
        }
        frame.callbacks.forEach(Runnable::run);
        frame.callbacks.clear();
    }

    private Frame startSegment() {
        Segment segment = new Segment(directory, segments.isEmpty() ? 1 : segments.lastIntKey() + 1);
        segments.put(segment.id, segment);
        Frame frame = new Frame(segment);
        SpoolRecord.CODEC.write(frame.bytes, new SpoolRecord.Header(FORMAT_VERSION, nextQueueId));
        tables.forEach((tableId, entries) -> entries.forEach(
                (key, value) -> SpoolRecord.CODEC.write(frame.bytes, new SpoolRecord.Put(tableId, key, value))));
        queues.values().forEach(queue -> SpoolRecord.CODEC.write(frame.bytes, queue.getBounds()));
        snapshotBytes = frame.bytes.getSize();
        return frame;
    }

    private boolean isQueued(SpoolRecord.Append append) {
        SpoolQueue queue = queues.get(append.queueId());
        return queue != null && queue.containsIndex(append.index());
    }

    private void relocateItems(Segment segment) {
        try {
            segment.scanRecords((record, bytes) -> {
                if (record instanceof SpoolRecord.Append append
                        && isQueued(append)
                        && getQueue(append.queueId()).getAddress(append.index())
                                == createAddress(segment, bytes.offset())) {
                    writeItem(getQueue(append.queueId()), append);
                }
            });
            // A scan takes a damaged last frame for an incomplete one.
            segment.isDamaged |= segment.liveBytes > 0;
        } catch (Segment.CorruptionException _) {
            segment.isDamaged = true;
        } catch (IOException exception) {
            throw FileErrors.createReadError(segment.path, exception);
        }
    }

    /** Moves the items one by one, so that only the damaged records are lost, and not their frames. */
    private void salvageItems(Segment segment) {
        for (SpoolQueue queue : queues.values()) {
            for (long index = queue.getHeadIndex(); index < queue.getTailIndex() && segment.liveBytes > 0; index++) {
                if (queue.getAddress(index) >>> Integer.SIZE == segment.id) {
                    writeItem(queue, new SpoolRecord.Append(queue.getId(), index, queue.readItem(index)));
                }
            }
        }
    }

    /** A full spool has hundreds of segments. */
    private static void releaseDescriptor(Segment segment) {
        try {
            segment.closeFile();
        } catch (IOException exception) {
            throw FileErrors.createReadError(segment.path, exception);
        }
    }

    private void recoverState() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            paths.map(path -> path.getFileName().toString())
                    .filter(name -> name.matches("\\d{10}\\" + Segment.SUFFIX))
                    .sorted()
                    .map(name -> new Segment(directory, Integer.parseInt(name.substring(0, 10))))
                    .forEach(segment -> segments.put(segment.id, segment));
        }
        while (!segments.isEmpty()) {
            Segment last = segments.get(segments.lastIntKey());
            int size = last.scanRecords((record, _) -> applyRecord(record));
            if (size > 0) {
                last.truncateFile(size);
                break;
            }
            Files.delete(segments.removeLast().path);
        }
        for (Segment segment : segments.values()) {
            segment.size = segment.scanRecords((record, bytes) -> {
                if (record instanceof SpoolRecord.Append append && isQueued(append)) {
                    getQueue(append.queueId())
                            .setAddress(
                                    append.index(),
                                    createAddress(segment, bytes.offset()),
                                    bytes.length(),
                                    Segment.computeChecksum(bytes.array(), bytes.offset(), bytes.length()));
                }
            });
        }
        long missingCount = queues.values().stream()
                .mapToLong(SpoolQueue::countMissingItems)
                .sum();
        if (missingCount > 0) {
            throw new IOException(
                    directory + " lacks " + missingCount + " messages, because a file is missing or corrupt");
        }
    }

    private void applyRecord(SpoolRecord record) {
        switch (record) {
            case SpoolRecord.Header header -> {
                if (header.formatVersion() < 1 || header.formatVersion() > FORMAT_VERSION) {
                    throw new IllegalArgumentException(directory + " has format version " + header.formatVersion()
                            + "; this release reads versions 1 to " + FORMAT_VERSION);
                }
                nextQueueId = header.nextQueueId();
            }
            case SpoolRecord.Put put -> getEntries(put.tableId()).put(put.key(), put.value());
            case SpoolRecord.Remove remove -> getEntries(remove.tableId()).remove(remove.key());
            case SpoolRecord.Bounds bounds ->
                getOrAddQueue(bounds.queueId()).setBounds(bounds.headIndex(), bounds.tailIndex());
            case SpoolRecord.Append append -> {
                SpoolQueue queue = getQueue(append.queueId());
                queue.setBounds(queue.getHeadIndex(), Math.max(queue.getTailIndex(), append.index() + 1));
            }
            case SpoolRecord.DeleteQueue delete -> queues.remove(delete.queueId());
        }
    }

    private void closeFiles() throws IOException {
        for (Segment segment : segments.values()) {
            segment.closeFile();
        }
        lockFile.close();
    }

    /** Loses the changes that are not synced, as a crash does. The loop must have stopped. */
    @Override
    public void close() throws IOException {
        writer.close();
        closeFiles();
    }
}
