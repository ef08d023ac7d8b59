package io.postrider.replication.snapshot;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.replication.raft.ReplicaContext;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.SnapshotInfo;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams the verified chunks of a snapshot file to the event loop, reading one chunk ahead. */
public final class SnapshotReader implements Cancellable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotReader.class);
    private static final int RETRY_DELAY_MS = 2;

    private final ReplicaContext context;
    private final SnapshotInfo snapshot;
    private final SnapshotFile file;
    private final BooleanSupplier mustWait;
    private final Consumer<Slice> onChunk;
    private final Runnable onEnd;
    private final Consumer<IOException> onFailure;
    private boolean isClosed;

    /** Starts reading. Unless cancelled, it finally calls either {@code onEnd} or {@code onFailure}. */
    public SnapshotReader(
            ReplicaContext context,
            SnapshotInfo snapshot,
            BooleanSupplier mustWait,
            Consumer<Slice> onChunk,
            Runnable onEnd,
            Consumer<IOException> onFailure) {
        this.context = context;
        this.snapshot = snapshot;
        this.mustWait = mustWait;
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
                        chunk -> deliverChunk(position, chunk),
                        exception -> {
                            LOGGER.warn("shard {}: {}", context.log().getShardId(), exception.getMessage());
                            finishReading(() -> onFailure.accept(exception));
                        });
    }

    private void deliverChunk(long position, LogRecord chunk) {
        if (isClosed) {
            return;
        }
        if (mustWait.getAsBoolean()) {
            context.getLoop().schedule(RETRY_DELAY_MS, TimeUnit.MILLISECONDS, () -> deliverChunk(position, chunk));
        } else {
            readChunk(SnapshotFile.getNextPosition(position, chunk, snapshot.blockBytes()));
            onChunk.accept(chunk.payload());
        }
    }

    private void finishReading(Runnable callback) {
        if (!isClosed) {
            isClosed = true;
            file.close();
            callback.run();
        }
    }
}
