package io.postrider.bench.load;

import java.util.List;

/** A phase whose sender threads have started. */
public final class RunningPhase {
    /** The drain ends when no acknowledgement or output has arrived for this long. */
    private static final long DRAIN_TIMEOUT_MICROS = 60 * RunClock.SECOND;

    private final PhaseRecorder recorder;
    private final List<BackgroundTask> senders;
    private final BackgroundTask timeline;

    RunningPhase(PhaseRecorder recorder, List<BackgroundTask> senders, LoadObserver observer, Gate gate) {
        this.recorder = recorder;
        this.senders = senders;
        timeline = BackgroundTask.start("timeline", gate, task -> {
            int step = observer.getIntervalSeconds();
            for (int second = step; task.sleepUntil(recorder.startMicros + second * RunClock.SECOND); second += step) {
                LoadInterval interval = recorder.takeInterval();
                Progress.printLine("%s", interval.formatLine(recorder.getActualPhase(), second, step));
                observer.onInterval(second, interval);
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

    public long getWindowMicros() {
        return recorder.windowEndMicros - recorder.windowStartMicros;
    }

    public long getLastSendMicros() {
        return recorder.getLastSendMicros();
    }

    /** Ends the window after a whole number of seconds, within the next two. */
    public void endWindow() {
        long elapsedMicros = RunClock.getMicros() - recorder.windowStartMicros;
        recorder.windowEndMicros = recorder.windowStartMicros + (Math.round(elapsedMicros / 1e6) + 1) * RunClock.SECOND;
    }

    /** Waits for the last send, and then for the outstanding acknowledgements and outputs. */
    public LoadResult awaitResult() {
        senders.forEach(BackgroundTask::close);
        long lastProgressMicros = RunClock.getMicros();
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
