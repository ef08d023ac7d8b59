package io.postrider.replication.store;

import io.postrider.protocol.codec.Slice;
import io.postrider.replication.api.HostEnvironment;
import io.postrider.replication.disk.DiskQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Appends the records of all shards to the current segment, with group commit: one batch is on its way to disk while
 * the next one collects records. Batches become durable in order, and none rewrites a block of an earlier one.
 */
final class LogWriter {
    private static final LogRecord BATCH_END = new LogRecord(RecordType.BATCH_END, 0, 0, 0, Slice.EMPTY);

    /** Saturated cores alone make batches of up to four frames. See journal/design/log-compression.md. */
    private static final int SATURATED_BATCH_FRAMES = 5;

    private final HostEnvironment environment;
    private final DiskQueue logQueue;
    private final Runnable diskFullListener;
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private Segment segment;
    private long position;
    private boolean isLastBatchOpen;
    private boolean isWriting;
    private boolean isClosed;
    private long durableBatchCount;
    private long smoothedBatchBytes;

    private record Batch(SegmentWrite write, List<Runnable> callbacks) {}

    LogWriter(HostEnvironment environment, DiskQueue logQueue, Segment firstSegment, Runnable diskFullListener) {
        this.diskFullListener = diskFullListener;
        this.environment = environment;
        this.logQueue = logQueue;
        segment = firstSegment;
        appendRecord(segment.header().toRecord());
    }

    Segment getSegment() {
        return segment;
    }

    /** Returns the position in the current segment of the next record. */
    long getPosition() {
        return position;
    }

    /** Returns the number, counted from 1, of the batch that holds the last appended record. */
    long getLastBatchNumber() {
        return durableBatchCount + batches.size();
    }

    long getDurableBatchCount() {
        return durableBatchCount;
    }

    /** Records collect while the previous batch is written, so large batches show that the disk limits the rate. */
    boolean isDiskSaturated() {
        return smoothedBatchBytes
                >= (long) SATURATED_BATCH_FRAMES * environment.settings().frameBytes();
    }

    void switchSegment(Segment nextSegment) {
        sealBatch();
        segment = nextSegment;
        position = 0;
        appendRecord(segment.header().toRecord());
    }

    void appendRecord(LogRecord record) {
        if (!isLastBatchOpen) {
            isLastBatchOpen = true;
            batches.add(new Batch(new SegmentWrite(segment, position, new ArrayList<>()), new ArrayList<>()));
        }
        batches.getLast().write().records().add(record);
        position += record.getByteCount();
        if (!isWriting) {
            isWriting = true;
            environment.loop().execute(this::writeFirstBatch);
        }
    }

    /** Runs {@code callback} in a later task, once all records appended so far are durable. */
    void runWhenDurable(Runnable callback) {
        if (batches.isEmpty()) {
            environment.loop().execute(callback);
        } else {
            batches.getLast().callbacks().add(callback);
        }
    }

    void close() {
        isClosed = true;
    }

    private void sealBatch() {
        if (isLastBatchOpen) {
            appendRecord(BATCH_END);
            position += LogRecord.getPadding(position, segment.header().blockBytes())
                    .length();
            isLastBatchOpen = false;
            smoothedBatchBytes += (position - batches.getLast().write().startPosition() - smoothedBatchBytes) / 16;
        }
    }

    private void writeFirstBatch() {
        isWriting = !batches.isEmpty() && !isClosed;
        if (!isWriting) {
            return;
        }
        if (batches.size() == 1) {
            sealBatch();
        }
        SegmentWrite write = batches.getFirst().write();
        logQueue.submitUpdate(() -> write.writeDurably(environment.disk()), this::onBatchDurable, this::onDiskFull);
    }

    private void onBatchDurable() {
        Batch batch = batches.removeFirst();
        durableBatchCount++;
        writeFirstBatch();
        batch.callbacks().forEach(Runnable::run);
    }

    private void onDiskFull() {
        diskFullListener.run();
        environment.loop().schedule(environment.settings().heartbeatMs(), TimeUnit.MILLISECONDS, this::writeFirstBatch);
    }
}
