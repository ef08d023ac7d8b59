package io.postrider.replication.snapshot;

import io.postrider.core.log.StateMachine;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.replication.disk.DiskQueue;
import io.postrider.replication.raft.ReplicaContext;
import io.postrider.replication.store.LogPosition;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.RecordType;
import io.postrider.replication.store.SnapshotInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Streams a state machine's snapshot to a new file, with one chunk in the heap at a time. */
final class SnapshotWriter implements Cancellable {
    private final ReplicaContext context;
    private final LogPosition logPosition;
    private final Consumer<@Nullable SnapshotInfo> onFinished;
    private final long fileId;
    private final SnapshotFile file;
    private StateMachine.@Nullable SnapshotSource source;
    private long byteCount;
    private boolean isCancelled;

    /** Starts writing. {@code onFinished} gets the durable snapshot, or null if the disk is too full for it. */
    SnapshotWriter(
            ReplicaContext context,
            StateMachine.SnapshotSource source,
            LogPosition logPosition,
            Consumer<@Nullable SnapshotInfo> onFinished) {
        this.context = context;
        this.source = source;
        this.logPosition = logPosition;
        this.onFinished = onFinished;
        fileId = context.getLoop().getRandom().nextLong();
        file = new SnapshotFile(context, fileId);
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
            SnapshotInfo snapshot = new SnapshotInfo(fileId, fileId, logPosition, byteCount, blockBytes);
            submitUpdate(file::makeDurable, () -> onFinished.accept(snapshot));
            file.close();
            return;
        }
        LogRecord chunk = new LogRecord(
                RecordType.SNAPSHOT_CHUNK, context.log().getShardId(), logPosition.index(), logPosition.term(), bytes);
        long position = byteCount;
        byteCount = SnapshotFile.getNextPosition(position, chunk, blockBytes);
        submitUpdate(
                () -> {
                    List<Slice> parts = new ArrayList<>();
                    chunk.encode(fileId + position, parts);
                    parts.add(LogRecord.getPadding(chunk.getByteCount(), blockBytes));
                    file.write(position, parts);
                },
                this::writeNextChunk);
    }

    private void submitUpdate(DiskQueue.Update update, Runnable onSuccess) {
        context.store()
                .getBulkQueue()
                .submitUpdate(
                        update,
                        () -> context.getLoop().executeInBackground(() -> {
                            if (!isCancelled) {
                                onSuccess.run();
                            }
                        }),
                        this::onDiskFull);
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
