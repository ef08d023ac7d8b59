package io.postrider.bench.load;

import java.util.List;
import java.util.function.DoubleSupplier;

/** A phase whose sender threads have started. */
public final class RunningPhase {
    /** The drain ends when no acknowledgement or output has arrived for this long. */
    private static final long DRAIN_TIMEOUT_MICROS = 60 * RunClock.SECOND;

    private final PhaseRecorder recorder;
    private final List<BackgroundTask> senders;
    private final BackgroundTask timeline;
    private long lastSendMicros;

    RunningPhase(PhaseRecorder recorder, List<BackgroundTask> senders, Gate gate) {
        this.recorder = recorder;
        this.senders = senders;
        timeline = BackgroundTask.start("timeline", gate, task -> {
            for (int second = 1; task.sleepUntil(recorder.startMicros + second * RunClock.SECOND); second++) {
                Progress.printLine("%s", recorder.takeTimelineLine());
            }
        });
    }

    public long getStartMicros() {
        return recorder.startMicros;
    }

    public long getWindowStartMicros() {
        return recorder.windowStartMicros;
    }

    public long getWindowEndMicros() {
        return recorder.windowEndMicros;
    }

    /** Valid after {@link #awaitResult}. */
    public long getLastSendMicros() {
        return lastSendMicros;
    }

    /** Blocks until the measured window ends, and returns by how much {@code counter} grew during it. */
    public double measureIncrease(DoubleSupplier counter) {
        RunClock.sleepUntil(recorder.windowStartMicros);
        double initialValue = counter.getAsDouble();
        RunClock.sleepUntil(recorder.windowEndMicros);
        return counter.getAsDouble() - initialValue;
    }

    /** Waits for the last send, and then for the outstanding acknowledgements and outputs. */
    public LoadResult awaitResult() {
        senders.forEach(BackgroundTask::close);
        lastSendMicros = RunClock.getMicros();
        long lastProgressMicros = lastSendMicros;
        long previousCount = 0;
        for (long count = recorder.getPendingCount(); count > 0; count = recorder.getPendingCount()) {
            long nowMicros = RunClock.getMicros();
            if (count != previousCount) {
                previousCount = count;
                lastProgressMicros = nowMicros;
            } else if (nowMicros - lastProgressMicros > DRAIN_TIMEOUT_MICROS) {
                Progress.printLine("drain timed out with %d acknowledgements and outputs outstanding", count);
                break;
            }
            RunClock.sleepFor(5 * RunClock.MILLISECOND);
        }
        timeline.close();
        return recorder.createResult();
    }
}
