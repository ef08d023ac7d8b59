package io.postrider.script.remote;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.model.Handler;
import io.postrider.script.v8.RequestMemory;
import io.postrider.script.v8.WorkerProtocol;
import io.postrider.script.v8.WorkerProtocol.Frame;
import io.postrider.transport.LocalSocket;
import io.postrider.transport.TransportLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs batches in an isolate of a worker process. The event loop itself writes and reads the socket, so a batch costs two
 * thread switches. If the isolate is lost, its tasks are evicted, and the next batch connects to a new one.
 */
final class RemoteWorker implements HandlerWorker {
    private static final Logger LOGGER = LoggerFactory.getLogger(RemoteWorker.class);
    private static final Codec<Frame> FRAME_CODEC = Codec.of(Frame.class);
    private static final long RESTART_DELAY_MS = 1000;
    /** A busy worker reports its progress every second. */
    private static final int MAX_SILENT_SECONDS = 10;

    private static final long CRASH_WINDOW_NS = TimeUnit.SECONDS.toNanos(10);

    private final ProcessPool pool;
    private final TransportLoop loop;
    private final NodeInfo location;
    private final WorkerMode mode;
    private final IntPredicate isOwnSlot;
    private final CrashHistory crashes = new CrashHistory();
    /** The first one is running, or waits for the connection. */
    private final ArrayDeque<Submission> submissions = new ArrayDeque<>();

    private @Nullable IsolateConnection connection;
    private int unexplainedCrashCount;
    private long lastCrashNs;

    /** Until this time, an auxiliary worker avoids the shared process. */
    private long isolationEndNs;

    private record Submission(WorkBatch batch, Runnable onComplete) {}

    /** The worker ignores the loads and tasks whose slots do not satisfy {@code isOwnSlot}. */
    RemoteWorker(ProcessPool pool, TransportLoop loop, NodeInfo location, WorkerMode mode, IntPredicate isOwnSlot) {
        this.pool = pool;
        this.loop = loop;
        this.location = location;
        this.mode = mode;
        isolationEndNs = loop.getNanoTime();
        this.isOwnSlot = slot -> slot == SlotTable.SCRATCH_SLOT || isOwnSlot.test(slot);
    }

    /** Returns a batch that evaluates {@code definition}, and has no result if that succeeds. */
    static WorkBatch createEvaluation(GroupDefinition definition) {
        WorkBatch batch = new WorkBatch();
        batch.loads.add(new WorkBatch.Load(SlotTable.SCRATCH_SLOT, "", definition, null));
        batch.addTask().slot = SlotTable.SCRATCH_SLOT;
        return batch;
    }

    /**
     * Evaluates {@code definition}, again if the isolate is lost. {@code callback} gets null after a success. Java code has
     * its initializers compared if {@code checksInitializers}.
     */
    void evaluateCode(GroupDefinition definition, boolean checksInitializers, Consumer<@Nullable TaskResult> callback) {
        evaluateCode(definition, checksInitializers, 1, callback);
    }

    private void evaluateCode(
            GroupDefinition definition,
            boolean checksInitializers,
            int attemptNumber,
            Consumer<@Nullable TaskResult> callback) {
        WorkBatch batch = createEvaluation(definition);
        batch.getTask(0).handler = checksInitializers ? Handler.ATTACH : Handler.MESSAGE;
        submit(batch, () -> {
            TaskResult result = batch.results.isEmpty() ? null : batch.results.getFirst();
            if (result == null
                    || result instanceof TaskResult.Failed
                    || attemptNumber == CodePreparer.MAX_ATTEMPT_COUNT) {
                callback.accept(result);
            } else {
                evaluateCode(definition, checksInitializers, attemptNumber + 1, callback);
            }
        });
    }

    @Override
    public void submit(WorkBatch batch, Runnable onComplete) {
        submissions.add(new Submission(batch, onComplete));
        sendNextBatch();
    }

    @Override
    public void loadCode(List<GroupDefinition> definitions, Runnable onComplete) {
        if (definitions.isEmpty()) {
            loop.execute(onComplete);
        } else {
            submit(
                    createEvaluation(definitions.getFirst()),
                    () -> loadCode(definitions.subList(1, definitions.size()), onComplete));
        }
    }

    @Override
    public void close() {
        submissions.clear();
        if (connection != null) {
            connection.disconnect();
        }
    }

    private void sendNextBatch() {
        if (submissions.isEmpty()) {
            return;
        }
        WorkBatch batch = submissions.element().batch;
        if (connection == null) {
            connection = new IsolateConnection(mode.ownsProcess() || loop.getNanoTime() - isolationEndNs < 0);
        } else if (connection.isConnected && !connection.isRunning) {
            connection.sendBatch(batch);
        }
        if (batch.isBackground && connection != null && connection.ownsProcess) {
            connection.process.lowerPriority();
        }
    }

    private void completeBatch() {
        submissions.remove().onComplete.run();
        if (mode == WorkerMode.AUXILIARY && submissions.isEmpty() && connection != null && connection.ownsProcess) {
            connection.disconnect();
        }
        sendNextBatch();
    }

    private final class IsolateConnection implements LocalSocket.Listener {
        private final boolean ownsProcess;
        private final WorkerProcess process;
        private final boolean wasProcessReady;
        private final ResultAdmission admission = new ResultAdmission(loop);
        private final SlotTable slots = new SlotTable();
        private final BatchCodec codec = pool.kind.createCodec(slots, location, mode == WorkerMode.DEDICATED);
        private @Nullable LocalSocket socket;
        private boolean isConnected;
        private boolean isRunning;
        private boolean isCheckScheduled;
        private int silentSeconds;
        private int suspectTaskIndex = -1;
        private int suspectCompletedCount;
        private String suspectFrame = "";
        /** The slots of the running batch whose code {@link LostIsolates} excludes, with their code hashes. */
        private Int2ObjectMap<String> excludedSlots = Int2ObjectMaps.emptyMap();

        IsolateConnection(boolean ownsProcess) {
            this.ownsProcess = ownsProcess;
            process = ownsProcess ? pool.acquireDedicated() : pool.getOrStartShared();
            wasProcessReady = process.socketPath.state() == Future.State.SUCCESS;
            var _ = process.socketPath.whenComplete((path, _) -> loop.execute(() -> {
                if (path == null) {
                    loop.schedule(RESTART_DELAY_MS, TimeUnit.MILLISECONDS, this::onClose);
                } else if (connection == this) {
                    socket = new LocalSocket(loop, path, this);
                }
            }));
        }

        @Override
        public void onConnect() {
            isConnected = true;
            if (connection == this) {
                sendNextBatch();
            }
        }

        @Override
        public void onFrame(byte[] bytes) {
            if (connection != this || !isRunning) {
                return;
            }
            silentSeconds = 0;
            WorkBatch batch = submissions.element().batch;
            Runnable reaction;
            try {
                reaction = readFrame(new ByteReader(bytes), batch);
            } catch (MalformedDataException | NumberFormatException exception) {
                LOGGER.error("Discarding an isolate that sent a malformed frame", exception);
                reaction = this::onClose;
            }
            reaction.run();
        }

        /** Returns the node's reaction, whose own exceptions must not be blamed on the worker. */
        private Runnable readFrame(ByteReader input, WorkBatch batch) {
            Frame frame = FRAME_CODEC.read(input);
            if (frame == Frame.RESULTS) {
                batch.runTimeMs = input.readInt();
                codec.readResults(input, batch);
                evictExcludedTasks(batch);
                isRunning = false;
                suspectTaskIndex = -1;
                return () -> {
                    completeBatch();
                    // The shard now counts the commit.
                    admission.releaseReservation();
                };
            }
            if (frame == Frame.SHARED_MEMORY) {
                codec.replaceMemory(RequestMemory.tryOpen(input.readLong()));
                return () -> {};
            }
            int taskIndex = input.readVarInt();
            if (frame == Frame.SLOW_CODE) {
                addCodeHash(batch, taskIndex, batch.slowCodeHashes::add);
                return () -> {};
            }
            suspectTaskIndex = taskIndex;
            suspectCompletedCount = input.readVarInt();
            suspectFrame = input.readString();
            if (frame == Frame.LARGE_RESULT) {
                int byteCount = Integer.parseInt(input.readString());
                return () -> admission.answerRequest(Objects.requireNonNull(socket), byteCount);
            }
            if (frame == Frame.ABORTED) {
                if (taskIndex < 0) {
                    suspectTaskIndex = findLargestBriefcase(batch);
                    suspectCompletedCount = WorkerProtocol.LOADING_COUNT;
                }
                String reason = input.readString();
                if (mode == WorkerMode.PREEMPTIVE) {
                    addCodeHash(
                            batch, taskIndex, codeHash -> pool.lostIsolates.recordLoss(codeHash, loop.getNanoTime()));
                }
                return () -> abortBatch(reason, false);
            }
            return () -> {};
        }

        @Override
        public void onClose() {
            if (connection != this) {
                return;
            }
            if (!isConnected && wasProcessReady) {
                // The pool had not noticed the end of this process, which got no batch.
                process.kill();
                disconnect();
                sendNextBatch();
                return;
            }
            if (!isConnected || process.isKilled()) {
                process.kill();
                suspectTaskIndex = -1;
            } else if (isRunning && suspectTaskIndex < 0) {
                unexplainedCrashCount = hasRecentCrash() ? unexplainedCrashCount + 1 : 1;
                lastCrashNs = loop.getNanoTime();
            }
            abortBatch("run ended its worker process, probably because it was out of memory", true);
        }

        void sendBatch(WorkBatch batch) {
            isRunning = true;
            silentSeconds = 0;
            // The worker reports only a long run by itself, so a run that crashes it at once would never be found.
            boolean announcesTasks =
                    (mode == WorkerMode.AUXILIARY && ownsProcess) || (unexplainedCrashCount > 1 && hasRecentCrash());
            excludedSlots = findExcludedSlots(batch);
            codec.sendBatch(
                    Objects.requireNonNull(socket),
                    batch,
                    excludedSlots.isEmpty() ? isOwnSlot : isOwnSlot.and(slot -> !excludedSlots.containsKey(slot)),
                    mode.isPreemptive(),
                    announcesTasks);
            if (!isCheckScheduled) {
                checkProgress();
            }
        }

        void disconnect() {
            connection = null;
            codec.replaceMemory(null);
            admission.releaseReservation();
            if (socket != null) {
                socket.close();
            }
            if (ownsProcess && isRunning) {
                process.kill();
            } else if (ownsProcess) {
                pool.releaseDedicated(process);
            }
        }

        private Int2ObjectMap<String> findExcludedSlots(WorkBatch batch) {
            Set<String> excludedCodeHashes = pool.lostIsolates.listExcludedCodeHashes(loop.getNanoTime());
            if (mode != WorkerMode.PREEMPTIVE || excludedCodeHashes.isEmpty()) {
                return Int2ObjectMaps.emptyMap();
            }
            Int2ObjectMap<String> codeHashesBySlot = new Int2ObjectOpenHashMap<>();
            for (int index = 0; index < batch.getTaskCount(); index++) {
                int slot = batch.getTask(index).slot;
                addCodeHash(batch, index, codeHash -> codeHashesBySlot.put(slot, codeHash));
            }
            batch.loads.forEach(
                    load -> codeHashesBySlot.put(load.slot(), load.definition().codeHash()));
            codeHashesBySlot
                    .int2ObjectEntrySet()
                    .removeIf(entry -> entry.getIntKey() == SlotTable.SCRATCH_SLOT
                            || !isOwnSlot.test(entry.getIntKey())
                            || !excludedCodeHashes.contains(entry.getValue()));
            return codeHashesBySlot;
        }

        private void evictExcludedTasks(WorkBatch batch) {
            if (excludedSlots.isEmpty()) {
                return;
            }
            for (int index = 0; index < batch.getTaskCount(); index++) {
                if (excludedSlots.containsKey(batch.getTask(index).slot)) {
                    batch.results.add(new TaskResult.Evicted(index));
                }
            }
            batch.destructiveCodeHashes.addAll(Set.copyOf(excludedSlots.values()));
            batch.requiresQuarantine = true;
        }

        /** Returns the index of the task that is blamed if the loads of {@code batch} exhaust the memory. */
        private int findLargestBriefcase(WorkBatch batch) {
            return IntStream.range(0, batch.getTaskCount())
                    .filter(index -> slots.hasEntry(batch.getTask(index).slot))
                    .boxed()
                    .max(Comparator.comparingLong(index -> slots.getEntry(batch.getTask(index).slot).byteCount))
                    .orElse(-1);
        }

        private boolean hasRecentCrash() {
            return loop.getNanoTime() - lastCrashNs < CRASH_WINDOW_NS;
        }

        /** Counts checks and not elapsed time, so that a pause of this node is not blamed on the worker. */
        private void checkProgress() {
            isCheckScheduled = connection == this && isRunning;
            silentSeconds = admission.isWaiting() ? 0 : silentSeconds;
            if (isCheckScheduled && silentSeconds++ == MAX_SILENT_SECONDS) {
                process.kill();
            } else if (isCheckScheduled) {
                loop.schedule(1, TimeUnit.SECONDS, this::checkProgress);
            }
        }

        private void abortBatch(String reason, boolean hasProcessEnded) {
            disconnect();
            if (submissions.isEmpty()) {
                return;
            }
            if (mode == WorkerMode.AUXILIARY && isRunning) {
                isolationEndNs = loop.getNanoTime() + CRASH_WINDOW_NS;
            }
            WorkBatch batch = submissions.element().batch;
            for (int index = 0; index < batch.getTaskCount(); index++) {
                WorkBatch.Task task = batch.getTask(index);
                if (isOwnSlot.test(task.slot)) {
                    batch.results.add(
                            index == suspectTaskIndex && slots.hasEntry(task.slot)
                                    ? blameTask(task, reason, hasProcessEnded)
                                    : new TaskResult.Evicted(index));
                }
            }
            addCodeHash(batch, suspectTaskIndex, batch.destructiveCodeHashes::add);
            batch.requiresQuarantine |= hasProcessEnded;
            completeBatch();
        }

        /** In a shared process, other code may be the cause, so the run is only moved to a process of its own. */
        private TaskResult blameTask(WorkBatch.Task task, String reason, boolean hasProcessEnded) {
            int completedCount = Math.clamp(suspectCompletedCount, 0, task.runCount);
            if (mode.isPreemptive()) {
                return new TaskResult.Preempted(suspectTaskIndex, completedCount);
            }
            SlotTable.Entry entry = slots.getEntry(task.slot);
            if (!ownsProcess
                    || (hasProcessEnded && !crashes.recordCrash(entry, task.handler, process, loop.getNanoTime()))) {
                return new TaskResult.Evicted(suspectTaskIndex);
            }
            return new TaskResult.Failed(
                    suspectTaskIndex,
                    completedCount,
                    reason,
                    codec.formatStack(suspectFrame, entry.definition, task.handler),
                    true,
                    suspectCompletedCount == WorkerProtocol.LOADING_COUNT);
        }

        private void addCodeHash(WorkBatch batch, int taskIndex, Consumer<String> collector) {
            if (taskIndex >= 0 && taskIndex < batch.getTaskCount() && slots.hasEntry(batch.getTask(taskIndex).slot)) {
                collector.accept(
                        slots.getEntry(batch.getTask(taskIndex).slot).definition.codeHash());
            }
        }
    }
}
