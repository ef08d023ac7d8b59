package io.postrider.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class LoadGeneratorTest {
    private static final LoadPhase PHASE = new LoadPhase(1000, 0, 0, 1, 10);

    private final Gate gate = new Gate();
    private final LoadGenerator generator =
            new LoadGenerator(List.of(List.of(new EchoChannel())), ZipfTraffic.createStationary(1), 1, 1, gate);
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
        assertThat(result.outputLatency().getCount()).isEqualTo(100);
        assertThat(result.outputLatency().getPercentileMs(50)).isGreaterThan(250);
        assertThat(result.movingLatency().getCount()).isZero();
    }

    @Test
    void samplesMovingMailboxWithoutChangingOtherFigures() {
        generator.getMoveWindows().openWindow(0, 0);
        LoadResult result = runPhase();
        assertThat(gate.listViolations()).isEmpty();
        assertThat(result.movingLatency().getCount()).isEqualTo(1000);
        assertThat(result.outputLatency().getCount()).isEqualTo(100);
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
        Histogram histogram = Latencies.createHistogram();
        histogram.recordValueWithCount(5 * RunClock.MILLISECOND, 100);
        Latencies latency = Latencies.copyOf(histogram);
        LoadResult behind = new LoadResult(PHASE, 1000, 69, true, latency, latency, latency);
        assertThat(behind.isSustained()).isFalse();
        assertThat(behind.getHandledPerSecond()).isEqualTo(690);
        assertThat(behind.mergeWith(new LoadResult(PHASE, 1000, 100, true, latency, latency, latency))
                        .isSustained())
                .isTrue();
    }

    private LoadResult runPhase() {
        LoadResult result = generator.startPhase(PHASE, LoadObserver.NONE).awaitResult();
        generator.checkOutputs();
        return result;
    }
}
