package io.postrider.agent.spool;

import io.postrider.agent.support.AgentLog;
import io.postrider.agent.support.AgentLoop;
import io.postrider.transport.FileErrors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The thread that changes the spool's files. It repeats a failed write until it succeeds. The first failure releases a reserve
 * file, whose space lets the agent record its deliveries, and so free a full disk.
 */
final class FrameWriter implements AutoCloseable {
    private static final long RETRY_DELAY_MS = 200;

    private final ExecutorService thread =
            Executors.newSingleThreadExecutor(AgentLoop.createThreadFactory("agent-spool"));
    private final AtomicBoolean isReserveRequested = new AtomicBoolean();
    private final AgentLog log;
    private final Path directory;
    private final Path reserveFile;
    private final int reserveBytes;
    private volatile @Nullable String writeFailure;

    FrameWriter(Path directory, int reserveBytes, AgentLog log) {
        this.directory = directory;
        this.reserveBytes = reserveBytes;
        this.log = log;
        reserveFile = directory.resolve("reserve");
        createReserve();
    }

    /** Returns whether the reserve is missing. */
    boolean isDiskFull() {
        return writeFailure != null;
    }

    /** Returns why the reserve is missing, or null. */
    @Nullable
    String getWriteFailure() {
        return writeFailure;
    }

    void writeFrame(Segment segment, int offset, byte[] frame, int length, Runnable onSynced) {
        thread.execute(() -> {
            while (!tryWriteFrame(segment, offset, frame, length)) {
                try {
                    Thread.sleep(RETRY_DELAY_MS);
                } catch (InterruptedException _) {
                    return;
                }
            }
            onSynced.run();
        });
    }

    void deleteSegment(Segment segment) {
        thread.execute(() -> {
            try {
                segment.closeFile();
                Files.deleteIfExists(segment.path);
            } catch (IOException exception) {
                log.printLine("cannot delete " + segment.path + ": " + FileErrors.describeFailure(exception));
            }
        });
    }

    void restoreReserve() {
        if (isDiskFull() && isReserveRequested.compareAndSet(false, true)) {
            thread.execute(() -> {
                isReserveRequested.set(false);
                createReserve();
            });
        }
    }

    private boolean tryWriteFrame(Segment segment, int offset, byte[] frame, int length) {
        try {
            segment.writeFrame(offset, frame, length);
            return true;
        } catch (IOException exception) {
            releaseReserve(FileErrors.describeFailure(exception));
            return false;
        }
    }

    private void createReserve() {
        try {
            if (!Files.exists(reserveFile) || Files.size(reserveFile) != reserveBytes) {
                long usableBytes = Files.getFileStore(directory).getUsableSpace();
                if (usableBytes < 2L * reserveBytes) {
                    throw new IOException(usableBytes + " bytes are free, and " + 2L * reserveBytes + " are required");
                }
                Files.write(reserveFile, new byte[reserveBytes]);
            }
            if (isDiskFull()) {
                writeFailure = null;
                log.printLine(directory + " has free space again");
            }
        } catch (IOException exception) {
            releaseReserve(FileErrors.describeFailure(exception));
        }
    }

    private void releaseReserve(String reason) {
        if (!isDiskFull()) {
            writeFailure = directory.toFile().getUsableSpace() < 2L * reserveBytes
                    ? "the disk of " + directory + " is full"
                    : directory + " is not writable: " + reason;
            log.printLine("refusing new messages, because " + directory + " is not writable: " + reason);
        }
        var _ = reserveFile.toFile().delete();
    }

    @Override
    public void close() {
        thread.shutdown();
        try {
            if (!thread.awaitTermination(2, TimeUnit.SECONDS)) {
                thread.shutdownNow();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
