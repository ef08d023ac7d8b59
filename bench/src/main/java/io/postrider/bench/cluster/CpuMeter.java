package io.postrider.bench.cluster;

import io.postrider.bench.load.LoadResult;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.RunningPhase;
import java.util.function.DoubleSupplier;

/** The CPU time that the servers and this process use in the measured window of one phase. */
public final class CpuMeter {
    private final DoubleSupplier serverCpuSeconds;
    private double serverSeconds;
    private double generatorSeconds;

    public CpuMeter(DoubleSupplier serverCpuSeconds) {
        this.serverCpuSeconds = serverCpuSeconds;
    }

    /** Blocks until the window ends. */
    public void measureWindow(RunningPhase phase) {
        RunClock.sleepUntil(phase.getWindowStartMicros());
        serverSeconds = -serverCpuSeconds.getAsDouble();
        generatorSeconds = -Processes.readCpuSeconds(ProcessHandle.current());
        RunClock.sleepUntil(phase.getWindowEndMicros());
        serverSeconds += serverCpuSeconds.getAsDouble();
        generatorSeconds += Processes.readCpuSeconds(ProcessHandle.current());
    }

    public void addFigures(LoadResult result, Report report) {
        int windowSeconds = result.phase().measuredSeconds();
        report.addFigure("messagesPerCpuSecond", Math.rint(result.getHandledCount() / serverSeconds))
                .addFigure("serverCores", serverSeconds / windowSeconds)
                .addFigure("generatorCores", generatorSeconds / windowSeconds);
    }
}
