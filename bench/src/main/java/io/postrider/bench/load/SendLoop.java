package io.postrider.bench.load;

import org.jspecify.annotations.Nullable;

/** Sends one thread's share of a phase. The schedule depends only on the seed, never on the system's responses. */
final class SendLoop implements Runnable {
    private static final int MAX_BATCH_SIZE = 256;
    /** Bounds the wake-ups of this thread and of its client. The delay counts as latency. */
    private static final long MIN_SLEEP_MICROS = Runtime.getRuntime().availableProcessors() == 1 ? 3000 : 500;
    /** A thread that is still behind its schedule this long after the window stops, and the phase is incomplete. */
    private static final long OVERRUN_MICROS = 2 * RunClock.SECOND;

    private static final int ACK_SAMPLES_PER_SECOND = 5000;

    private final ChannelSchedule schedule;
    private final HeartbeatSchedule heartbeats;
    private final MoveWindows moveWindows;
    private final PhaseRecorder recorder;

    private final int outputInterval;
    private final int ackInterval;
    private double messageOffset;
    private int messagesUntilOutput;
    private int messagesUntilAck = 1;

    /** {@code stagger}, from 0 to 1, offsets this thread's outputs from those of the other threads. */
    SendLoop(
            ChannelSchedule schedule,
            HeartbeatSchedule heartbeats,
            MoveWindows moveWindows,
            PhaseRecorder recorder,
            boolean samplesEveryAck,
            double stagger) {
        this.schedule = schedule;
        this.moveWindows = moveWindows;
        this.recorder = recorder;
        this.heartbeats = heartbeats;
        int rate = recorder.phase.rate();
        outputInterval = recorder.phase.outputInterval();
        ackInterval = samplesEveryAck ? 1 : Math.max(1, rate / ACK_SAMPLES_PER_SECOND);

        messagesUntilOutput = 1 + (int) (stagger * outputInterval);
    }

    @Override
    public void run() {
        while (getDueMicros() < recorder.windowEndMicros) {
            long nowMicros = RunClock.getMicros();
            if (nowMicros > recorder.windowEndMicros + OVERRUN_MICROS) {
                recorder.recordUnsentMessages();
                break;
            } else if (getDueMicros() > nowMicros) {
                RunClock.sleepUntil(Math.max(getDueMicros(), nowMicros + MIN_SLEEP_MICROS));
            } else {
                sendBatch(Math.min(recorder.windowEndMicros, nowMicros + 1));
            }
        }
        sendFinalMessages();
    }

    private long getDueMicros() {
        return recorder.startMicros + (long) Math.min(messageOffset, heartbeats.getNextOffset());
    }

    private long getElapsedMicros() {
        return RunClock.getMicros() - recorder.startMicros;
    }

    /** Sends messages and heartbeats that are due before {@code limitMicros}. */
    private void sendBatch(long limitMicros) {
        long intendedMicros = 0;
        int messageCount = 0;
        int outputCount = 0;
        for (long dueMicros = getDueMicros();
                dueMicros < limitMicros && messageCount < MAX_BATCH_SIZE;
                dueMicros = getDueMicros()) {
            intendedMicros = dueMicros;
            LoadChannel channel = messageOffset <= heartbeats.getNextOffset()
                    ? drawChannel()
                    : heartbeats.visitChannel(getElapsedMicros());
            if (channel == null) {
                continue;
            }
            OutputRequest output = chooseOutput(channel, intendedMicros);
            LoadChannel.AckCallback callback = null;
            if (--messagesUntilAck == 0) {
                messagesUntilAck = ackInterval;
                callback = recorder.sampleAck(channel, intendedMicros);
            }
            channel.sendNextMessage(intendedMicros, output, callback);
            messageCount++;
            outputCount += output == OutputRequest.NONE ? 0 : 1;
        }
        recorder.recordSends(messageCount, outputCount, intendedMicros);
    }

    /** Returns null if the drawn device is silent or at another site. */
    private @Nullable LoadChannel drawChannel() {
        long offset = (long) messageOffset;
        LoadChannel channel = schedule.drawChannel(offset);
        messageOffset += 1e6 / (recorder.phase.getRateAt(messageOffset) * schedule.getTrafficShare());
        return channel.isActiveAt(offset) ? channel : null;
    }

    /** Takes one heartbeat period, because a burst would delay the last messages of the window. */
    private void sendFinalMessages() {
        for (int count = 0; count < heartbeats.getChannelCount(); count++) {
            long dueMicros = recorder.startMicros + (long) heartbeats.getNextOffset();
            if (dueMicros > RunClock.getMicros()) {
                RunClock.sleepUntil(dueMicros + MIN_SLEEP_MICROS);
            }
            LoadChannel channel = heartbeats.takeChannel(getElapsedMicros());
            if (channel.getActivity().endOffset() == Activity.NO_END) {
                channel.sendFinalMessage(dueMicros);
                recorder.recordSends(1, 0, dueMicros);
            }
        }
    }

    /** A hot mailbox gets no additional outputs, because they would be a considerable part of its load. */
    private OutputRequest chooseOutput(LoadChannel channel, long intendedMicros) {
        MoveWindows.Window move = moveWindows.findWindow(
                channel.getMailboxIndex(), channel.getIdleSinceMicros(recorder.startMicros), intendedMicros);
        if (--messagesUntilOutput > 0) {
            return move == null || move.isHot() ? OutputRequest.NONE : OutputRequest.ADDITIONAL_IN_ORDINARY_MOVE;
        }
        messagesUntilOutput = outputInterval;
        if (move == null) {
            return OutputRequest.REGULAR;
        }
        return move.isHot() ? OutputRequest.REGULAR_IN_HOT_MOVE : OutputRequest.REGULAR_IN_ORDINARY_MOVE;
    }
}
