package io.postrider.bench.load;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The open-loop load generator of every scenario. It knows the system under test only through its channels. */
public final class LoadGenerator {
    /** A mailbox with more messages per second than this is hot. */
    private static final int MAX_ORDINARY_RATE = 1000;

    private final List<? extends List<? extends LoadChannel>> channelsByThread;
    private final Int2ObjectOpenHashMap<LoadChannel> channelsById = new Int2ObjectOpenHashMap<>();
    private final ZipfTraffic traffic;
    private final long heartbeatMicros;
    private final MoveWindows moveWindows;
    private final SplittableRandom random;
    private final Gate gate;
    private volatile @Nullable PhaseRecorder currentRecorder;

    /** Creates a generator with one sender thread for each non-empty list of {@code channelsByThread}. */
    public LoadGenerator(
            List<? extends List<? extends LoadChannel>> channelsByThread,
            ZipfTraffic traffic,
            long heartbeatMicros,
            long seed,
            Gate gate) {
        this.channelsByThread = channelsByThread.stream()
                .filter(channels -> !channels.isEmpty())
                .toList();
        this.traffic = traffic;
        this.heartbeatMicros = heartbeatMicros;
        this.gate = gate;
        moveWindows = new MoveWindows(traffic.getMailboxCount());
        random = new SplittableRandom(seed);
        channelsByThread.forEach(channels -> channels.forEach(channel -> channelsById.put(channel.getId(), channel)));
    }

    /** Records that a move of the mailbox starts now. A phase must be running. */
    public MoveWindows.Window openMoveWindow(int mailboxIndex) {
        PhaseRecorder recorder = Objects.requireNonNull(currentRecorder);
        long nowMicros = RunClock.getMicros();
        double share = traffic.getShare(mailboxIndex, traffic.getEpoch(nowMicros - recorder.startMicros));
        return moveWindows.openWindow(mailboxIndex, nowMicros, share * recorder.phase.rate() > MAX_ORDINARY_RATE);
    }

    public ZipfTraffic getTraffic() {
        return traffic;
    }

    /** Starts a phase. The previous phase must have returned its result. */
    public RunningPhase startPhase(LoadPhase phase, LoadObserver observer) {
        List<ChannelSchedule> schedules = channelsByThread.stream()
                .map(channels -> new ChannelSchedule(channels, traffic, random.split()))
                .toList();
        List<HeartbeatSchedule> heartbeats = channelsByThread.stream()
                .map(channels -> new HeartbeatSchedule(channels, heartbeatMicros))
                .toList();
        PhaseRecorder recorder = new PhaseRecorder(phase, RunClock.getMicros(), observer, gate);
        currentRecorder = recorder;
        List<BackgroundTask> senders = new ArrayList<>();
        for (ChannelSchedule schedule : schedules) {
            double stagger = (double) senders.size() / schedules.size();
            SendLoop loop = new SendLoop(
                    schedule, heartbeats.get(senders.size()), moveWindows, recorder, observer.needsEveryAck(), stagger);
            senders.add(BackgroundTask.start("sender-" + senders.size(), gate, _ -> loop.run()));
        }
        return new RunningPhase(recorder, senders, observer, gate);
    }

    /** Records a committed output that reached a subscriber. One channel's outputs must not be reported concurrently. */
    public void recordOutput(int channelId, long sequence, long intendedMicros, OutputRequest request) {
        LoadChannel channel = channelsById.get(channelId);
        PhaseRecorder recorder = currentRecorder;
        if (channel == null || recorder == null || !channel.recordOutput(sequence)) {
            gate.addViolation("output " + sequence + " of channel " + channelId + " is repeated, reordered or unknown");
            return;
        }
        recorder.recordOutput(intendedMicros, request);
        MoveWindows.Window move = request == OutputRequest.REGULAR
                ? null
                : moveWindows.findWindow(channel.getMailboxIndex(), Long.MIN_VALUE, intendedMicros);
        if (move != null) {
            move.recordLatency(
                    RunClock.getMicros() - intendedMicros, move.isHot() ? recorder.phase.outputInterval() : 1);
        }
    }

    /** Checks, between phases, that each channel received exactly the outputs that it requested. */
    public void checkOutputs() {
        for (LoadChannel channel : channelsById.values()) {
            if (!channel.hasExactOutputs()) {
                gate.addViolation(
                        "outputs of channel " + channel.getId() + " differ from those requested; last message "
                                + channel.getSequence() + ", last output " + channel.getLastOutputSequence());
            }
        }
    }
}
