package io.postrider.script.v8;

import com.caoccao.javet.exceptions.JavetException;
import io.postrider.script.v8.WorkerProtocol.Frame;
import io.postrider.script.v8.WorkerProtocol.Item;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The thread that serves one connection with one isolate. */
final class Session extends Thread {
    /** V8 allows itself 1 MiB, and calls Java code from there. */
    private static final long STACK_BYTES = 4 << 20;

    // A connection with fewer or smaller requests would not repay its shared memory.
    private static final int LARGE_REQUEST_BYTES = 128 << 10;
    private static final int LARGE_REQUESTS_PER_OFFER = 32;

    /** After a long request, others are likely, so the watchdog ticks from the start of each. */
    private static final long URGENT_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(250);

    final CompletableFuture<SocketChannel> connection = new CompletableFuture<>();
    final CompletableFuture<Isolate> createdIsolate = new CompletableFuture<>();

    private final WorkerOptions options;
    private final SessionWatchdog watchdog;
    private final ByteBuffer header =
            ByteBuffer.allocateDirect(Integer.BYTES + 1 + Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    private @Nullable RunSupervisor supervisor;
    private @Nullable RequestMemory memory;
    private int largeRequestCount;
    private long lastLongRequestNs = System.nanoTime() - URGENT_PERIOD_NS;

    Session(WorkerOptions options, SessionWatchdog watchdog) {
        super(null, null, "script-worker", STACK_BYTES);
        this.options = options;
        this.watchdog = watchdog;
    }

    @Override
    public void run() {
        try (Isolate isolate = new Isolate(
                        options, () -> Objects.requireNonNull(supervisor).reportProgress(), this::requestAdmission);
                SocketChannel socket = awaitConnection(isolate)) {
            RunSupervisor runs = new RunSupervisor(isolate, socket, options.maxHeapMib());
            supervisor = runs;
            watchdog.addSupervisor(runs);
            try {
                while (true) {
                    serveRequest(isolate, runs);
                }
            } finally {
                runs.endRequest();
                watchdog.removeSupervisor(runs);
                replaceMemory(null);
            }
        } catch (IOException _) {
            // The node or the supervisor has closed the connection.
        } catch (JavetException exception) {
            throw new IllegalStateException(exception);
        }
    }

    private SocketChannel awaitConnection(Isolate isolate) {
        createdIsolate.complete(isolate);
        return connection.join();
    }

    private void serveRequest(Isolate isolate, RunSupervisor runs) throws IOException, JavetException {
        readFully(header.clear().limit(2 * Integer.BYTES));
        int byteCount = header.getInt(0);
        int flags = header.getInt(Integer.BYTES);
        if ((flags & WorkerProtocol.SHARED_MEMORY_FLAG) == 0) {
            readFully(isolate.prepareInput(byteCount));
        } else {
            Objects.requireNonNull(memory).readRequest(isolate.prepareInput(byteCount));
        }
        runs.beginRequest(flags);
        long startNs = System.nanoTime();
        watchdog.wakeUp(startNs - lastLongRequestNs < URGENT_PERIOD_NS
                || (flags & (WorkerProtocol.PREEMPTIVE_FLAG | WorkerProtocol.PROBE_FLAG))
                        != WorkerProtocol.PREEMPTIVE_FLAG);
        int resultBytes = runBatch(isolate, runs, byteCount);
        runs.endRequest();
        long endNs = System.nanoTime();
        int elapsedMs = (int) TimeUnit.NANOSECONDS.toMillis(endNs - startNs);
        lastLongRequestNs = elapsedMs < WorkerProtocol.TICK_MS ? lastLongRequestNs : endNs;
        if (byteCount >= LARGE_REQUEST_BYTES
                && (memory == null || !memory.canHold(byteCount))
                && ++largeRequestCount % LARGE_REQUESTS_PER_OFFER == 0) {
            offerMemory(byteCount);
        }
        header.clear().putInt(1 + Integer.BYTES + resultBytes).put((byte) Frame.RESULTS.ordinal());
        header.putInt(elapsedMs);
        ByteBuffer[] frame = {header.flip(), isolate.getOutput(0, resultBytes)};
        while (frame[0].hasRemaining() || frame[1].hasRemaining()) {
            connection.join().write(frame);
        }
    }

    private void offerMemory(int requestBytes) throws IOException {
        RequestMemory created = RequestMemory.tryCreate(requestBytes);
        if (created != null) {
            replaceMemory(created);
            header.clear().putInt(1 + Long.BYTES).put((byte) Frame.SHARED_MEMORY.ordinal());
            connection.join().write(header.putLong(created.id).flip());
        }
    }

    private void replaceMemory(@Nullable RequestMemory successor) {
        if (memory != null) {
            memory.close();
        }
        memory = successor;
    }

    private int runBatch(Isolate isolate, RunSupervisor runs, int byteCount) throws IOException {
        RunSupervisor.Stop stop = null;
        while (true) {
            try {
                return stop == null ? isolate.runBatch(byteCount) : resumeBatch(isolate, stop);
            } catch (JavetException exception) {
                stop = runs.takeStop();
                if (stop == null) {
                    runs.abortSession("the engine failed: " + exception.getMessage());
                }
                if (!connection.join().isOpen()) {
                    throw new IOException(exception);
                }
            }
        }
    }

    /** A termination can arrive after its task has ended. The task that it hits instead is only repeated. */
    private static int resumeBatch(Isolate isolate, RunSupervisor.Stop stop) throws JavetException {
        if (isolate.control.getWord(ControlBlock.TASK_INDEX) != stop.taskIndex()) {
            return isolate.resumeBatch(Item.EVICTED, "");
        }
        isolate.control.setWord(ControlBlock.COMPLETED_COUNT, stop.completedCount());
        if (stop.result() == Item.FAILED) {
            // The run may have left a large heap of garbage, which an idle isolate would keep.
            isolate.runtime.lowMemoryNotification();
        }
        return isolate.resumeBatch(stop.result(), stop.reason());
    }

    /** Waits until the node can receive a result of {@code byteCount} bytes. Returns the reason for a refusal, or "". */
    private String requestAdmission(int byteCount) {
        Objects.requireNonNull(supervisor).reportLargeResult(byteCount);
        try {
            readFully(header.clear().limit(Integer.BYTES));
            ByteBuffer reason = ByteBuffer.allocate(header.getInt(0));
            readFully(reason);
            return StandardCharsets.UTF_8.decode(reason.flip()).toString();
        } catch (IOException _) {
            return "the node has closed the connection";
        }
    }

    private void readFully(ByteBuffer buffer) throws IOException {
        while (buffer.hasRemaining()) {
            if (connection.join().read(buffer) < 0) {
                throw new EOFException();
            }
        }
    }
}
