package io.postrider.bench.load;

import java.util.SplittableRandom;

/** Sends one thread's share of a phase. The schedule depends only on the seed, never on the system's responses. */
final class SendLoop implements Runnable {
    private static final int MAX_BATCH_SIZE = 256;
    /** Bounds the wake-ups of this thread and of its client. The delay counts as latency. */
    private static final long MIN_SLEEP_MICROS = Runtime.getRuntime().availableProcessors() == 1 ? 3000 : 500;
    /** A thread that is still behind its schedule this long after the window stops, and the phase is incomplete. */
    private static final long OVERRUN_MICROS = 2 * RunClock.SECOND;

    private static final int ACK_SAMPLES_PER_SECOND = 5000;
    /** Moving mailboxes are sampled as densely as if the whole load had this many outputs per second. */
    private static final double MOVING_OUTPUTS_PER_SECOND = 20_000;

    private final ChannelSchedule schedule;
    private final MoveWindows moveWindows;
    private final PhaseRecorder recorder;
    private final SplittableRandom samplingRandom;
    private final int outputInterval;
    private final int ackInterval;
    private final double moveSampleProbability;
    private int messagesUntilOutput;
    private int messagesUntilAck = 1;

    /** {@code stagger}, from 0 to 1, offsets this thread's outputs from those of the other threads. */
    SendLoop(
            ChannelSchedule schedule,
            MoveWindows moveWindows,
            PhaseRecorder recorder,
            boolean samplesEveryAck,
            double stagger) {
        this.schedule = schedule;
        this.moveWindows = moveWindows;
        this.recorder = recorder;
        samplingRandom = schedule.splitRandom();
        int rate = recorder.phase.rate();
        outputInterval = recorder.phase.outputInterval();
        ackInterval = samplesEveryAck ? 1 : Math.max(1, rate / ACK_SAMPLES_PER_SECOND);
        moveSampleProbability = MOVING_OUTPUTS_PER_SECOND / rate - 1.0 / outputInterval;
        messagesUntilOutput = 1 + (int) (stagger * outputInterval);
    }

    @Override
    public void run() {
        double offset = 0;
        while (recorder.startMicros + (long) offset < recorder.windowEndMicros) {
            long nowMicros = RunClock.getMicros();
            long dueMicros = recorder.startMicros + (long) offset;
            if (nowMicros > recorder.windowEndMicros + OVERRUN_MICROS) {
                recorder.recordUnsentMessages();
                return;
            } else if (dueMicros > nowMicros) {
                RunClock.sleepUntil(Math.max(dueMicros, nowMicros + MIN_SLEEP_MICROS));
            } else {
                offset = sendBatch(offset, Math.min(recorder.windowEndMicros, nowMicros + 1) - recorder.startMicros);
            }
        }
    }

    /** Sends messages due from {@code firstOffset} until {@code limitOffset}, and returns the next one's offset. */
    private double sendBatch(double firstOffset, long limitOffset) {
        double offset = firstOffset;
        long intendedMicros = 0;
        int messageCount = 0;
        int outputCount = 0;
        while (offset < limitOffset && messageCount < MAX_BATCH_SIZE) {
            intendedMicros = recorder.startMicros + (long) offset;
            LoadChannel channel = schedule.drawChannel((long) offset);
            OutputRequest output = chooseOutput(channel, intendedMicros);
            LoadChannel.AckCallback callback = null;
            if (--messagesUntilAck == 0) {
                messagesUntilAck = ackInterval;
                callback = recorder.sampleAck(channel, intendedMicros);
            }
            channel.sendNextMessage(intendedMicros, output, callback);
            messageCount++;
            outputCount += output == OutputRequest.NONE ? 0 : 1;
            offset += 1e6 / (recorder.phase.getRateAt(offset) * schedule.getTrafficShare());
        }
        recorder.recordSends(messageCount, outputCount, intendedMicros);
        return offset;
    }

    private OutputRequest chooseOutput(LoadChannel channel, long intendedMicros) {
        if (--messagesUntilOutput == 0) {
            messagesUntilOutput = outputInterval;
            return OutputRequest.REGULAR;
        }
        boolean sampled = moveSampleProbability > 0
                && samplingRandom.nextDouble() < moveSampleProbability
                && moveWindows.isMovingAt(channel.getMailboxIndex(), intendedMicros);
        return sampled ? OutputRequest.MOVE_SAMPLE : OutputRequest.NONE;
    }
}
