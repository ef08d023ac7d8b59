package io.postrider.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class LoadGeneratorTest {
    private static final LoadPhase PHASE = new LoadPhase(1000, 0, 0, 1, 10);

    private final Gate gate = new Gate();
    private final LoadGenerator generator =
            new LoadGenerator(List.of(List.of(new EchoChannel())), ZipfTraffic.createStationary(1), 0, 1, gate);
    /** Decides, by sequence number, how often and when an output is delivered. */
    private BiConsumer<Long, Runnable> delivery = (_, output) -> output.run();

    private final class EchoChannel extends LoadChannel {
        EchoChannel() {
            super(7, 0);
        }

        @Override
        protected void sendMessage(long intendedMicros, OutputRequest output, AckCallback callback) {
            long sequence = getSequence();
            if (output != OutputRequest.NONE) {
                delivery.accept(sequence, () -> generator.recordOutput(getId(), sequence, intendedMicros, output));
            }
            if (callback != null) {
                callback.onResult(null);
            }
        }
    }

    @Test
    void chargesStallToEveryMessageScheduledDuringIt() {
        delivery = (sequence, output) -> {
            RunClock.sleepFor(sequence == 11 ? 800 * RunClock.MILLISECOND : 0);
            output.run();
        };
        LoadResult result = runPhase();
        assertThat(gate.listViolations()).isEmpty();
        assertThat(result.sentCount()).isEqualTo(1000);
        assertThat(result.window().output().getCount()).isEqualTo(100);
        assertThat(result.window().output().getPercentileMs(50)).isGreaterThan(250);
        assertThat(result.window().ordinaryMoving().getCount()).isZero();
    }

    @Test
    void samplesMovingMailboxWithoutChangingOtherFigures() {
        LoadResult result = runWithMove(PHASE, 0, Long.MAX_VALUE / 2, false);
        assertThat(result.window().ordinaryMoving().getCount()).isEqualTo(1000);
        assertThat(result.window().output().getCount()).isEqualTo(100);
    }

    @Test
    void samplesFirstMessageAfterMoveThatNoMessageMet() {
        LoadResult result = runWithMove(PHASE, 500_100, 500_200, false);
        assertThat(result.window().ordinaryMoving().getCount()).isOne();
    }

    @Test
    void separatesWarmUpAndAddsNoOutputsToHotMove() {
        LoadResult result = runWithMove(new LoadPhase(1000, 0, 1, 1, 10), 800_000, 1_095_000, true);
        assertThat(result.warmUp().hotMoving().getCount()).isEqualTo(20);
        assertThat(result.warmUp().output().getCount()).isEqualTo(100);
        assertThat(result.window().hotMoving().getCount()).isEqualTo(10);
        assertThat(result.window().ordinaryMoving().getCount()).isZero();
    }

    @Test
    void weightsHotMovingSamplesByOutputInterval() {
        Report report = new Report();
        Latencies fast = createLatencies(1, 500);
        new PeriodLatencies(fast, fast, createLatencies(2, 1), fast).addMovingFigures(report, 100);
        assertThat(report.toString())
                .contains("\"movingLatencyP50Ms\":1,\"movingLatencyP99Ms\":2,", "\"movingSampleCount\":501,");
    }

    @Test
    void detectsRepeatedOutput() {
        delivery = (sequence, output) ->
                Collections.nCopies(sequence == 501 ? 2 : 1, output).forEach(Runnable::run);
        runPhase();
        assertThat(gate.listViolations()).first().asString().contains("output 501 of channel 7");
    }

    @Test
    void detectsLostAndReorderedOutputs() {
        delivery = (_, _) -> {};
        for (List<Integer> received : List.of(List.of(1, 2, 3), List.of(1, 3), List.of(1, 2), List.of(2, 1, 3))) {
            LoadChannel channel = new EchoChannel();
            for (int count = 0; count < 3; count++) {
                channel.sendNextMessage(0, OutputRequest.REGULAR, null);
            }
            received.forEach(channel::recordOutput);
            assertThat(channel.hasExactOutputs())
                    .as("outputs %s", received)
                    .isEqualTo(received.equals(List.of(1, 2, 3)));
        }
    }

    @Test
    void isNotSustainedWhenBacklogGrowsByMoreThan300Ms() {
        Latencies samples = createLatencies(5, 100);
        PeriodLatencies latency = new PeriodLatencies(samples, samples, samples, samples);
        LoadResult behind = new LoadResult(PHASE, 1000, 69, true, latency, latency);
        assertThat(behind.isSustained()).isFalse();
        assertThat(behind.getHandledPerSecond()).isEqualTo(690);
        assertThat(behind.mergeWith(new LoadResult(PHASE, 1000, 100, true, latency, latency))
                        .isSustained())
                .isTrue();
    }

    private static Latencies createLatencies(int milliseconds, int count) {
        Histogram histogram = Latencies.createHistogram();
        histogram.recordValueWithCount(milliseconds * RunClock.MILLISECOND, count);
        return Latencies.copyOf(histogram);
    }

    private LoadResult runWithMove(LoadPhase phase, long startOffset, long endOffset, boolean hot) {
        PhaseRecorder recorder = new PhaseRecorder(phase, RunClock.getMicros(), LoadObserver.NONE, gate);
        MoveWindows windows = new MoveWindows(1);
        windows.openWindow(0, recorder.startMicros + startOffset, hot).closeAt(recorder.startMicros + endOffset);
        List<LoadChannel> channels = List.of(new LoadChannel(7, 0) {
            @Override
            protected void sendMessage(long intendedMicros, OutputRequest output, AckCallback callback) {
                if (output != OutputRequest.NONE) {
                    recorder.recordOutput(intendedMicros, output);
                }
            }
        });
        ChannelSchedule schedule =
                new ChannelSchedule(channels, ZipfTraffic.createStationary(1), new SplittableRandom(1));
        new SendLoop(schedule, new HeartbeatSchedule(channels, 0), windows, recorder, false, 0).run();
        return recorder.createResult();
    }

    private LoadResult runPhase() {
        LoadResult result = generator.startPhase(PHASE, LoadObserver.NONE).awaitResult();
        generator.checkOutputs();
        return result;
    }
}
