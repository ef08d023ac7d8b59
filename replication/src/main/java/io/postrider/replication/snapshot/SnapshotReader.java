package io.postrider.replication.snapshot;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.replication.raft.ReplicaContext;
import io.postrider.replication.store.SnapshotInfo;
import java.io.IOException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams the verified chunks of a snapshot file to the event loop, reading one chunk ahead. */
public final class SnapshotReader implements Cancellable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotReader.class);

    private final ReplicaContext context;
    private final SnapshotInfo snapshot;
    private final SnapshotFile file;
    private final Consumer<Slice> onChunk;
    private final Runnable onEnd;
    private final Consumer<IOException> onFailure;
    private boolean isClosed;

    /** Starts reading. Unless cancelled, it finally calls either {@code onEnd} or {@code onFailure}. */
    public SnapshotReader(
            ReplicaContext context,
            SnapshotInfo snapshot,
            Consumer<Slice> onChunk,
            Runnable onEnd,
            Consumer<IOException> onFailure) {
        this.context = context;
        this.snapshot = snapshot;
        this.onChunk = onChunk;
        this.onEnd = onEnd;
        this.onFailure = onFailure;
        file = new SnapshotFile(context, snapshot.fileId());
        readChunk(0);
    }

    @Override
    public void cancel() {
        finishReading(() -> {});
    }

    private void readChunk(long position) {
        if (position >= snapshot.byteCount()) {
            context.getLoop().execute(() -> finishReading(onEnd));
            return;
        }
        context.store()
                .getBulkQueue()
                .submitQuery(
                        () -> file.readChunk(snapshot.salt(), position),
                        chunk -> {
                            if (!isClosed) {
                                readChunk(SnapshotFile.getNextPosition(position, chunk, snapshot.blockBytes()));
                                onChunk.accept(chunk.payload());
                            }
                        },
                        exception -> {
                            LOGGER.warn("shard {}: {}", context.log().getShardId(), exception.getMessage());
                            finishReading(() -> onFailure.accept(exception));
                        });
    }

    private void finishReading(Runnable callback) {
        if (!isClosed) {
            isClosed = true;
            file.close();
            callback.run();
        }
    }
}
