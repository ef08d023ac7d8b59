package io.postrider.script.javaworker;

import io.postrider.core.handler.CommitSizes;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.script.v8.WorkerProtocol;
import io.postrider.script.v8.WorkerProtocol.Frame;
import io.postrider.script.worker.BatchJob;
import io.postrider.script.worker.HeapGuard;
import io.postrider.script.worker.PrepareJob;
import io.postrider.script.worker.ProcessServices;
import io.postrider.script.worker.ScriptExecutor;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/** Serves one connection. Handlers run on another thread, because an interrupt of this one would close the socket. */
final class JavaSession {
    /** The JDK copies each transfer through a native buffer of its size, which it then retains. */
    private static final int CHUNK_BYTES = 1 << 20;

    private static final int MAX_RETAINED_BYTES = 4 << 20;
    private static final int TICKS_PER_PROGRESS = 1000 / WorkerProtocol.TICK_MS;

    private final SocketChannel socket;
    private final long largeResultBytes;
    private final ProcessServices services;
    /** By code hash, the jars that no session has sent to the node yet. */
    private final Queue<Map.Entry<String, byte[]>> compiledJars;

    private final JavaRequestReader requests = new JavaRequestReader();
    private final WorkBatch batch = new WorkBatch();
    private final Semaphore completions = new Semaphore(0);
    private ByteWriter output = new ByteWriter();

    JavaSession(
            SocketChannel socket,
            long largeResultBytes,
            ProcessServices services,
            Queue<Map.Entry<String, byte[]>> compiledJars) {
        this.compiledJars = compiledJars;
        this.socket = socket;
        this.largeResultBytes = largeResultBytes;
        this.services = services;
    }

    void serveRequests() {
        try (socket) {
            ByteReader input = receiveRequest();
            try (ScriptExecutor executor = new ScriptExecutor("script-worker", input.readBoolean(), services)) {
                NodeInfo location = JavaProtocol.LOCATION_CODEC.read(input);
                for (; ; input = receiveRequest()) {
                    boolean announcesTasks = input.readBoolean();
                    requests.readBatch(input, batch);
                    // A large briefcase must not stay in the heap twice.
                    input = null;
                    serveBatch(executor, location, announcesTasks);
                }
            }
        } catch (IOException | InterruptedException _) {
            // The node has closed the connection.
        }
    }

    private ByteReader receiveRequest() throws IOException {
        byte[] header = receiveBytes(2 * Integer.BYTES);
        byte[] request = receiveBytes(LittleEndian.getInt(header, 0));
        int recordBytes = LittleEndian.getInt(header, Integer.BYTES);
        batch.records.reserve(recordBytes);
        readFully(batch.records.getArray(), recordBytes);
        return new ByteReader(request);
    }

    private void serveBatch(ScriptExecutor executor, NodeInfo location, boolean announcesTasks)
            throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        long startRefusalCount = HeapGuard.BUDGET.getRefusalCount();
        long[] briefcaseSizes = new long[batch.getTaskCount()];
        if (!batch.loads.isEmpty() && batch.loads.getFirst().slot() == JavaProtocol.SCRATCH_SLOT) {
            if (announcesTasks) {
                sendProgress(Frame.PROGRESS, 0, 0, "");
            }
            executor.submit(new PrepareJob(batch, completions::release));
            waitForJob(() -> 0, () -> 0);
        } else {
            BatchJob job = new BatchJob(
                    batch, location, briefcaseSizes, announcesTasks ? this::announceTask : null, completions::release);
            executor.submit(job);
            waitForJob(job::findRunningTask, job::getCompletedCount);
        }
        int runTimeMs = (int) TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
        admitLargeResults();
        sendResults(runTimeMs, HeapGuard.BUDGET.getRefusalCount() != startRefusalCount, briefcaseSizes);
        batch.clear();
    }

    /** Reports each long task, which the node blames if this process ends. */
    private void waitForJob(IntSupplier taskIndex, IntSupplier completedCount)
            throws IOException, InterruptedException {
        int observedIndex = -1;
        int taskTickCount = 0;
        for (int tick = 1; !completions.tryAcquire(WorkerProtocol.TICK_MS, TimeUnit.MILLISECONDS); tick++) {
            int index = taskIndex.getAsInt();
            taskTickCount = index == observedIndex ? taskTickCount + 1 : 0;
            observedIndex = index;
            if (taskTickCount == 1 || tick % TICKS_PER_PROGRESS == 0) {
                sendProgress(Frame.PROGRESS, index, completedCount.getAsInt(), "");
            }
        }
    }

    /** Runs on the thread of the handlers. */
    private void announceTask(int taskIndex) {
        Thread.interrupted();
        try {
            sendProgress(Frame.PROGRESS, taskIndex, 0, "");
        } catch (IOException _) {
            // The session's own thread notices that too.
        }
    }

    private void admitLargeResults() throws IOException {
        for (int index = 0; index < batch.results.size(); index++) {
            if (batch.results.get(index) instanceof TaskResult.Committed result) {
                long byteCount =
                        CommitSizes.measureBriefcase(result.briefcase()) + CommitSizes.measureEffects(result.effects());
                String refusal = byteCount > largeResultBytes ? requestAdmission(result, byteCount) : "";
                if (!refusal.isEmpty()) {
                    batch.results.set(
                            index, new TaskResult.Failed(result.taskIndex(), result.completedCount(), refusal, ""));
                }
            }
        }
    }

    private String requestAdmission(TaskResult result, long byteCount) throws IOException {
        sendProgress(
                Frame.LARGE_RESULT,
                result.taskIndex(),
                result.completedCount(),
                Long.toString(Math.min(byteCount, Integer.MAX_VALUE)));
        return new String(receiveBytes(LittleEndian.getInt(receiveBytes(Integer.BYTES), 0)), StandardCharsets.UTF_8);
    }

    private void sendResults(int runTimeMs, boolean hasRefusal, long[] briefcaseSizes) throws IOException {
        beginFrame(output, Frame.RESULTS).writeInt(runTimeMs);
        output.writeBoolean(hasRefusal);
        for (Map.Entry<String, byte[]> jar = compiledJars.poll(); jar != null; jar = compiledJars.poll()) {
            output.writeBoolean(true);
            output.writeString(jar.getKey());
            output.writeBytes(jar.getValue());
        }
        output.writeBoolean(false);
        JavaProtocol.writeStrings(output, batch.slowCodeHashes);
        JavaProtocol.writeStrings(output, batch.destructiveCodeHashes);
        for (int index = 0; index < batch.getTaskCount(); index++) {
            if (batch.getTask(index).sampledTimeMs != 0) {
                output.writeVarInt(batch.getTask(index).sampledTimeMs);
                output.writeVarInt(index);
            }
        }
        output.writeVarInt(0);
        for (TaskResult result : batch.results) {
            JavaProtocol.writeResult(output, result);
            if (result instanceof TaskResult.Committed committed && committed.briefcase() != null) {
                output.writeVarLong(briefcaseSizes[result.taskIndex()]);
            }
        }
        sendFrame(output);
        output = output.getArray().length > MAX_RETAINED_BYTES ? new ByteWriter() : output;
    }

    private void sendProgress(Frame kind, int taskIndex, int completedCount, String text) throws IOException {
        ByteWriter frame = beginFrame(new ByteWriter(), kind);
        frame.writeVarInt(taskIndex);
        frame.writeVarInt(completedCount);
        frame.writeString("");
        frame.writeString(text);
        sendFrame(frame);
    }

    private static ByteWriter beginFrame(ByteWriter frame, Frame kind) {
        frame.truncate(0);
        frame.writeInt(0);
        frame.writeByte(kind.ordinal());
        return frame;
    }

    private synchronized void sendFrame(ByteWriter frame) throws IOException {
        LittleEndian.putInt(frame.getArray(), 0, frame.getSize() - Integer.BYTES);
        for (int position = 0; position < frame.getSize(); ) {
            position += socket.write(
                    ByteBuffer.wrap(frame.getArray(), position, Math.min(CHUNK_BYTES, frame.getSize() - position)));
        }
    }

    private byte[] receiveBytes(int byteCount) throws IOException {
        byte[] bytes = new byte[byteCount];
        readFully(bytes, byteCount);
        return bytes;
    }

    private void readFully(byte[] target, int byteCount) throws IOException {
        for (int position = 0; position < byteCount; ) {
            int readCount = socket.read(ByteBuffer.wrap(target, position, Math.min(CHUNK_BYTES, byteCount - position)));
            if (readCount < 0) {
                throw new EOFException();
            }
            position += readCount;
        }
    }
}
