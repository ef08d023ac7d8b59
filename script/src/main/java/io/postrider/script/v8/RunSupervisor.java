package io.postrider.script.v8;

import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.script.v8.WorkerProtocol.Frame;
import io.postrider.script.v8.WorkerProtocol.Item;
import io.postrider.script.worker.FailureText;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Limits the steps of one {@link Session}. Time is its thread's CPU time, so a paused process or a busy core uses none. */
final class RunSupervisor {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** Some built-ins ignore a termination until they return. */
    private static final long MAX_IGNORED_STOP_MS = 50;

    private static final long MAX_RUNTIME_STEP_MS = 60_000;
    private static final int TICKS_PER_PROGRESS = 1000 / WorkerProtocol.TICK_MS;

    private final Isolate isolate;
    private final ControlBlock control;
    private final SocketChannel socket;
    private final long threadId = Thread.currentThread().threadId();
    private final String kernelThreadId = readKernelThreadId();
    private final SlowCodeSampler slowCode = new SlowCodeSampler();

    private volatile boolean isBusy;
    private volatile boolean isProbe;
    private boolean isPreemptive;
    /** Whether the node would blame the current step for the end of this process. */
    private boolean isSuspect;

    private @Nullable Stop stop;
    private int observedStep;
    private int stepTickCount;
    private Times stepStart = new Times(0, 0);
    private Times stopTime = stepStart;
    private Times lastTick = stepStart;
    private long collectionNs;
    /** The CPU time at which the current garbage collection started, or 0. */
    private long collectionStartNs;

    record Stop(int taskIndex, int completedCount, Item result, String reason) {}

    /** {@code mutatorNs} excludes garbage collection, which may be due to other groups. */
    private record Times(long cpuNs, long mutatorNs) {
        long measureCpuMs(Times start) {
            return TimeUnit.NANOSECONDS.toMillis(cpuNs - start.cpuNs);
        }

        long measureMutatorMs(Times start) {
            return TimeUnit.NANOSECONDS.toMillis(mutatorNs - start.mutatorNs);
        }
    }

    /** Must be called on the session's thread. */
    RunSupervisor(Isolate isolate, SocketChannel socket, int maxHeapMib) {
        this.isolate = isolate;
        this.socket = socket;
        control = isolate.control;
        isolate.runtime.addGCPrologueCallback((_, _) -> recordCollection(true));
        isolate.runtime.addGCEpilogueCallback((_, _) -> recordCollection(false));
        isolate.runtime.setNearHeapLimitCallback((currentLimit, _) -> {
            abortSession("run is out of memory: the heap limit of its worker is " + maxHeapMib + " MiB");
            // V8 ends the process unless the limit rises.
            return 2 * currentLimit;
        });
    }

    boolean isBusy() {
        return isBusy;
    }

    synchronized boolean isIgnoringStop() {
        return isBusy && stop != null && readTimes().measureMutatorMs(stopTime) > WorkerProtocol.TICK_MS;
    }

    boolean isProbing() {
        return isProbe && isBusy;
    }

    /** Limits the steps of a probe, which are shorter than a tick. */
    synchronized void checkProbe() {
        if (!isProbing() || stop != null) {
            return;
        }
        Times now = readTimes();
        int step = control.getWord(ControlBlock.STEP);
        if (step != observedStep) {
            observedStep = step;
            stepTickCount = 0;
            stepStart = now;
        } else if (ControlBlock.Phase.ofStep(step) == ControlBlock.Phase.HANDLER
                && now.measureMutatorMs(stepStart) >= WorkBatch.PROBE_MS) {
            reportProgress();
            requestStop(Item.PREEMPTED, "run exceeded its time slice");
        }
    }

    /** Returns whether the current step has lasted for a whole tick. Beside other sessions, it must not just have waited for a core. */
    synchronized boolean hasLongStep() {
        return isBusy
                && stepTickCount > 0
                && (!isPreemptive || stop != null || lastTick.measureCpuMs(stepStart) >= WorkerProtocol.TICK_MS / 2);
    }

    /** Returns the address of a buffer of the isolate. */
    long getBufferAddress() {
        return isolate.control.getAddress();
    }

    synchronized void beginRequest(int flags) {
        control.setWord(ControlBlock.TASK_INDEX, -1);
        control.setWord(ControlBlock.COMPLETED_COUNT, 0);
        control.setWord(ControlBlock.TICK_COUNT, 0);
        control.setWord(ControlBlock.SAMPLED_TICKS, 0);
        control.setWord(ControlBlock.SLOW_CODE_ID, 0);
        isPreemptive = (flags & WorkerProtocol.PREEMPTIVE_FLAG) != 0;
        isProbe = (flags & WorkerProtocol.PROBE_FLAG) != 0;
        observedStep = -1;
        stepTickCount = 0;
        isSuspect = false;
        isBusy = true;
    }

    synchronized void endRequest() {
        isBusy = false;
        takeStop();
    }

    /** Cancels the termination that was requested, if there is one, and returns its cause. */
    synchronized @Nullable Stop takeStop() {
        Stop taken = stop;
        if (taken != null) {
            isolate.runtime.cancelTerminateExecution();
            stop = null;
            control.setWord(ControlBlock.STEP, ControlBlock.Phase.RUNTIME.ordinal());
            observedStep = -1;
        }
        return taken;
    }

    synchronized void reportProgress() {
        sendFrame(Frame.PROGRESS, "");
    }

    synchronized void reportLargeResult(int byteCount) {
        sendFrame(Frame.LARGE_RESULT, Integer.toString(byteCount));
    }

    /**
     * Returns false if the thread has to be given up, because it ignores a termination. As a sample of the time in handlers, this
     * tick stands for {@code elapsedTicks}.
     */
    synchronized boolean runTick(int elapsedTicks) {
        if (!isBusy) {
            return true;
        }
        int tickCount = control.getWord(ControlBlock.TICK_COUNT) + 1;
        control.setWord(ControlBlock.TICK_COUNT, tickCount);
        control.setWord(ControlBlock.SAMPLED_TICKS, control.getWord(ControlBlock.SAMPLED_TICKS) + elapsedTicks);
        Times now = readTimes();
        int step = control.getWord(ControlBlock.STEP);
        stepTickCount = step == observedStep ? stepTickCount + 1 : 0;
        observedStep = step;
        long sampleNs = now.mutatorNs - lastTick.mutatorNs;
        lastTick = now;
        boolean wasSuspect = isSuspect;
        // Cold isolates have long steps of the runtime, and a crash beside them must not quarantine their code.
        isSuspect = hasLongStep() && (!isPreemptive || ControlBlock.Phase.ofStep(step) != ControlBlock.Phase.RUNTIME);
        if ((isSuspect && !wasSuspect) || tickCount % TICKS_PER_PROGRESS == 0) {
            reportProgress();
        } else if (wasSuspect && !isSuspect && isPreemptive) {
            sendFrame(Frame.PROGRESS, -1, "");
        }
        if (stop != null) {
            long ignoredMs = socket.isOpen() ? now.measureMutatorMs(stopTime) : now.measureCpuMs(stopTime);
            if (ignoredMs > MAX_IGNORED_STOP_MS) {
                abortSession(stop.reason);
            }
            return ignoredMs <= 3 * MAX_IGNORED_STOP_MS;
        }
        ControlBlock.Phase phase = ControlBlock.Phase.ofStep(step);
        if (stepTickCount > 0) {
            limitStep(phase, now);
        } else {
            stepStart = now;
            if (isPreemptive && (phase == ControlBlock.Phase.HANDLER || phase == ControlBlock.Phase.DECODE)) {
                sampleCode(sampleNs);
            }
        }
        return true;
    }

    /** Blames the current task, and closes the connection. The session then discards its isolate. */
    synchronized void abortSession(String reason) {
        requestStop(Item.FAILED, reason);
        sendFrame(Frame.ABORTED, reason);
        if (socket.isOpen()) {
            System.out.println(WorkerProtocol.ABANDONED_PREFIX.concat(kernelThreadId));
        }
        try {
            socket.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns "0" on a system without {@code /proc}. */
    private static String readKernelThreadId() {
        try {
            return String.valueOf(
                    Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName());
        } catch (IOException _) {
            return "0";
        }
    }

    private void limitStep(ControlBlock.Phase phase, Times now) {
        long timeoutMs = phase.runsUserCode ? control.getWord(ControlBlock.TIMEOUT_MS) : MAX_RUNTIME_STEP_MS;
        if (now.measureCpuMs(stepStart) > timeoutMs) {
            requestStop(
                    Item.FAILED,
                    FailureText.describeTimeout(
                            phase == ControlBlock.Phase.HANDLER, now.measureCpuMs(stepStart), timeoutMs));
        } else if (isPreemptive && now.measureMutatorMs(stepStart) >= phase.preemptionMs) {
            requestStop(Item.PREEMPTED, "run exceeded its time slice");
        }
    }

    private void requestStop(Item result, String reason) {
        Stop request = new Stop(
                control.getWord(ControlBlock.TASK_INDEX),
                control.getWord(ControlBlock.COMPLETED_COUNT),
                result,
                reason);
        if (stop == null) {
            // The step may have ended since it was observed, and another run must not be blamed.
            stop = control.getWord(ControlBlock.STEP) == observedStep ? request : new Stop(-1, 0, result, reason);
            stopTime = readTimes();
            isolate.runtime.terminateExecution();
        }
    }

    private void sampleCode(long elapsedNs) {
        int codeId = control.getWord(ControlBlock.CODE_ID);
        int runCount = control.getWord(ControlBlock.CODE_RUN_COUNT) + control.getWord(ControlBlock.COMPLETED_COUNT);
        if (slowCode.addSample(codeId, runCount, elapsedNs)) {
            control.setWord(ControlBlock.SLOW_CODE_ID, codeId);
            sendFrame(Frame.SLOW_CODE, "");
        }
    }

    private synchronized void recordCollection(boolean isStart) {
        long cpuNs = THREADS.getCurrentThreadCpuTime();
        collectionNs += collectionStartNs == 0 ? 0 : cpuNs - collectionStartNs;
        collectionStartNs = isStart ? cpuNs : 0;
    }

    private Times readTimes() {
        long cpuNs = THREADS.getThreadCpuTime(threadId);
        return new Times(cpuNs, (collectionStartNs == 0 ? cpuNs : collectionStartNs) - collectionNs);
    }

    private void sendFrame(Frame kind, String text) {
        sendFrame(kind, control.getWord(ControlBlock.TASK_INDEX), text);
    }

    private void sendFrame(Frame kind, int taskIndex, String text) {
        ByteWriter frame = new ByteWriter();
        frame.writeInt(0);
        frame.writeByte(kind.ordinal());
        frame.writeVarInt(taskIndex);
        frame.writeVarInt(control.getWord(ControlBlock.COMPLETED_COUNT));
        frame.writeString(isolate.tracer.getFrame(control));
        frame.writeString(text);
        try {
            socket.write(ByteBuffer.wrap(frame.toByteArray())
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putInt(0, frame.getSize() - Integer.BYTES));
        } catch (IOException _) {
            // Nobody waits for the request any longer.
            isPreemptive = true;
        }
    }
}
