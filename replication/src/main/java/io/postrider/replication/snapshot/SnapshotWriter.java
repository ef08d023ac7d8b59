package io.postrider.replication.snapshot;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.log.StateMachine;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.replication.disk.DiskQueue;
import io.postrider.replication.raft.ReplicaContext;
import io.postrider.replication.store.DigestSample;
import io.postrider.replication.store.EntryIndex;
import io.postrider.replication.store.LogPosition;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.RecordType;
import io.postrider.replication.store.SnapshotInfo;
import io.postrider.replication.store.TermStart;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Streams a state machine's snapshot to a new file, with about a frame of chunks in the heap at a time. */
final class SnapshotWriter implements Cancellable {
    private static final long MAX_BACKGROUND_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ReplicaContext context;
    private final long startNanos;
    private final LogPosition logPosition;
    private final int digest;
    private final List<TermStart> termStarts;
    private final List<DigestSample> samples;
    private final Consumer<@Nullable SnapshotInfo> onFinished;
    private final long fileId;
    private final SnapshotFile file;
    private StateMachine.@Nullable SnapshotSource source;
    private List<LogRecord> unwrittenChunks = new ArrayList<>();
    private long writtenBytes;
    private long byteCount;
    private boolean isCancelled;

    /** Starts writing. {@code onFinished} gets the durable snapshot, or null if the disk is too full for it. */
    SnapshotWriter(
            ReplicaContext context,
            StateMachine.SnapshotSource source,
            LogPosition logPosition,
            Consumer<@Nullable SnapshotInfo> onFinished) {
        this.context = context;
        startNanos = context.getLoop().getNanoTime();
        this.source = source;
        this.logPosition = logPosition;
        digest = context.log().getIndex().getDigest(logPosition.index());
        termStarts = context.log().listTermStarts(logPosition.index());
        samples = context.log().selectSamples(logPosition.index());
        this.onFinished = onFinished;
        fileId = context.getLoop().getRandom().nextLong();
        file = new SnapshotFile(context, fileId);
        SnapshotInfo previous = context.log().getSnapshot();
        file.reuseSpare(previous == null ? 0 : previous.byteCount());
        submitUpdate(file::open, this::writeNextChunk);
    }

    @Override
    public void cancel() {
        isCancelled = true;
        closeSource();
        file.delete();
    }

    private void writeNextChunk() {
        if (!context.store().hasSpaceForSnapshots()) {
            onDiskFull();
            return;
        }
        int blockBytes = context.getSettings().blockBytes();
        Slice bytes = Objects.requireNonNull(source).readChunk();
        if (bytes == null) {
            closeSource();
            SnapshotInfo snapshot =
                    new SnapshotInfo(fileId, fileId, logPosition, byteCount, blockBytes, digest, termStarts, samples);
            DiskQueue.Update write = takeWrite();
            submitUpdate(
                    () -> {
                        write.run();
                        file.makeDurable();
                    },
                    () -> onFinished.accept(snapshot));
            file.close();
            return;
        }
        LogRecord chunk = new LogRecord(
                RecordType.SNAPSHOT_CHUNK, context.log().getShardId(), logPosition.index(), logPosition.term(), bytes);
        unwrittenChunks.add(chunk);
        byteCount = SnapshotFile.getNextPosition(byteCount, chunk, blockBytes);
        // Chunks are small for the sake of the loop. A write for each would be half of the device's requests.
        if (byteCount - writtenBytes < context.getSettings().frameBytes()) {
            scheduleStep(this::writeNextChunk);
        } else {
            submitUpdate(takeWrite(), this::writeNextChunk);
        }
    }

    private DiskQueue.Update takeWrite() {
        List<LogRecord> chunks = unwrittenChunks;
        long startPosition = writtenBytes;
        int blockBytes = context.getSettings().blockBytes();
        unwrittenChunks = new ArrayList<>();
        writtenBytes = byteCount;
        return () -> {
            List<Slice> parts = new ArrayList<>();
            long position = startPosition;
            for (LogRecord chunk : chunks) {
                chunk.encode(fileId + position, parts);
                parts.add(LogRecord.getPadding(chunk.getByteCount(), blockBytes));
                position = SnapshotFile.getNextPosition(position, chunk, blockBytes);
            }
            file.write(startPosition, parts);
        };
    }

    private void submitUpdate(DiskQueue.Update update, Runnable onSuccess) {
        context.store().getBulkQueue().submitUpdate(update, () -> scheduleStep(onSuccess), this::onDiskFull);
    }

    /** An open snapshot retains pages and segments, so it stops yielding to requests after a time or an amount of log. */
    private void scheduleStep(Runnable step) {
        Runnable task = () -> {
            if (!isCancelled) {
                step.run();
            }
        };
        EntryIndex index = context.log().getIndex();
        if (!isCancelled
                && context.getLoop().getNanoTime() - startNanos < MAX_BACKGROUND_NANOS
                && index.countBytes(logPosition.index(), index.getLastIndex())
                        < context.getSettings().snapshotLogBytes() / 2) {
            context.getLoop().executeInBackground(task);
        } else {
            context.getLoop().execute(task);
        }
    }

    private void onDiskFull() {
        if (!isCancelled) {
            cancel();
            onFinished.accept(null);
        }
    }

    private void closeSource() {
        if (source != null) {
            source.close();
            source = null;
        }
    }
}
