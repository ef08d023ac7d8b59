package io.postrider.bench.load;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Visits each channel of one sender thread once per period, and finds those that sent nothing since the previous visit.
 * The gap between two messages of an active channel is therefore at most two periods.
 */
final class HeartbeatSchedule {
    /** A channel that is visited this many periods after the intended time is marked as late. */
    private static final int MAX_LAG_PERIODS = 3;

    private final LoadChannel[] channels;
    private final long[] visitedSequences;
    private final long periodMicros;
    private long visitCount;
    private double nextOffset;

    HeartbeatSchedule(List<? extends LoadChannel> threadChannels, long periodMicros) {
        this.periodMicros = periodMicros;
        channels = threadChannels.stream()
                .filter(channel -> channel.getActivity().sendsHeartbeats())
                .toArray(LoadChannel[]::new);
        visitedSequences = new long[channels.length];
        nextOffset = channels.length == 0 ? Double.POSITIVE_INFINITY : 0;
    }

    int getChannelCount() {
        return channels.length;
    }

    double getNextOffset() {
        return nextOffset;
    }

    /** Makes the next visit. Returns its channel if the caller must send a heartbeat on it. */
    @Nullable
    LoadChannel visitChannel(long elapsedMicros) {
        int index = (int) (visitCount % channels.length);
        long offset = (long) nextOffset;
        LoadChannel channel = takeChannel(elapsedMicros);
        boolean idle = channel.isActiveAt(offset) && channel.getSequence() == visitedSequences[index];
        visitedSequences[index] = channel.getSequence() + (idle ? 1 : 0);
        return idle ? channel : null;
    }

    /** Returns the channel of the next visit, and advances to the following one. */
    LoadChannel takeChannel(long elapsedMicros) {
        LoadChannel channel = channels[(int) (visitCount++ % channels.length)];
        if (elapsedMicros - (long) nextOffset > MAX_LAG_PERIODS * periodMicros) {
            channel.markLate();
        }
        nextOffset = (double) visitCount * periodMicros / channels.length;
        return channel;
    }
}
