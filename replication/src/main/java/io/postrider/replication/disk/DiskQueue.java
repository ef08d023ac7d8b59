package io.postrider.replication.disk;

import io.postrider.protocol.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Runs blocking disk work in order on an executor, and reports each outcome on the event loop. */
public final class DiskQueue {
    private final EventLoop loop;
    private final Executor executor;
    private final Consumer<IOException> onFatalError;
    private boolean isClosed;

    /** Blocking work with a result. */
    public interface Query<T> {
        T run() throws IOException;
    }

    /** Blocking work that changes the disk. */
    public interface Update {
        void run() throws IOException;
    }

    public DiskQueue(EventLoop loop, Executor executor, Consumer<IOException> onFatalError) {
        this.loop = loop;
        this.executor = executor;
        this.onFatalError = onFatalError;
    }

    public <T> void submitQuery(Query<T> query, Consumer<T> onResult, Consumer<IOException> onFailure) {
        executor.execute(() -> {
            try {
                T result = query.run();
                reportOutcome(() -> onResult.accept(result));
            } catch (IOException exception) {
                reportOutcome(() -> onFailure.accept(exception));
            }
        });
    }

    /** Any failure other than a full disk is fatal. */
    public void submitUpdate(Update update, Runnable onSuccess, Runnable onDiskFull) {
        submitQuery(
                () -> {
                    update.run();
                    return onSuccess;
                },
                Runnable::run,
                exception -> {
                    if (exception instanceof DiskFullException) {
                        onDiskFull.run();
                    } else {
                        onFatalError.accept(exception);
                    }
                });
    }

    /** Closes or deletes files after the work that was submitted before. */
    public void submitCleanup(Update cleanup) {
        submitUpdate(cleanup, () -> {}, () -> {});
    }

    /** Stops the node. */
    public void reportFatalError(IOException cause) {
        reportOutcome(() -> onFatalError.accept(cause));
    }

    /** Suppresses all further callbacks. Submitted work still runs. */
    public void close() {
        isClosed = true;
    }

    private void reportOutcome(Runnable callback) {
        loop.execute(() -> {
            if (!isClosed) {
                callback.run();
            }
        });
    }
}
