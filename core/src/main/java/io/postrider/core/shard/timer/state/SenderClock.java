package io.postrider.core.shard.timer.state;

import io.postrider.protocol.codec.Field;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.rpc.ClientTime;
import io.postrider.protocol.rpc.MessageRun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The clock of a client when it created a batch with stamps.
 *
 * @param wallOffsetMs converts the client's clock to the scale of the cluster's wall clock
 * @param minShardClockMs the client's lower bound for the shard's clock at {@code nowMs}, or 0 if it has none
 * @param hasExactBound whether that bound holds: it stems from this leader, whose clock has not stopped, and {@code nowMs} was the present
 * @param hasSuppliedTimes whether the stamps are times that devices have supplied. Their clock is the cluster's wall clock.
 * @param hasUnknownAge whether the leader could not tell a delay of the batch from a difference of the wall clocks
 */
public record SenderClock(
        long clientKey,
        long nowMs,
        long wallOffsetMs,
        long minShardClockMs,
        boolean hasExactBound,
        List<ClientTime.Block> blocks,
        boolean hasSuppliedTimes,
        @Field(7) boolean hasUnknownAge) {

    /** The widest reading of a client's clock that is evidence. Before format 5, it was also the least age of a batch that counted. */
    public static final int MAX_WALL_ERROR_MS = 1000;

    /** A younger batch has only had ordinary latency. */
    public static final int MIN_AGE_MS = 100;

    /** Returns the block that precedes the run at {@code position}, or null. */
    public ClientTime.@Nullable Block findBlock(byte[] array, int position) {
        if (blocks.isEmpty()) {
            return null;
        }
        long mailboxId = LittleEndian.getLong(array, position + MessageRun.MAILBOX_ID);
        int channelId = LittleEndian.getInt(array, position + MessageRun.CHANNEL_ID);
        long sequence = LittleEndian.getLong(array, position + MessageRun.FIRST_SEQUENCE);
        for (int low = 0, high = blocks.size() - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            int order = blocks.get(middle).compareToRun(mailboxId, channelId, sequence);
            if (order == 0) {
                return blocks.get(middle);
            }
            low = order < 0 ? middle + 1 : low;
            high = order < 0 ? high : middle - 1;
        }
        return null;
    }

    public boolean isForEarlierLeader() {
        return !hasExactBound && minShardClockMs != 0;
    }

    /** Returns the age of the batch by the wall clocks, or 0 unless it exceeds {@code minAgeMs}. */
    public long measureAgeMs(long wallClockMs, int minAgeMs) {
        long ageMs = wallClockMs - (nowMs + wallOffsetMs);
        return ageMs > minAgeMs ? ageMs : 0;
    }

    /** Returns 0 unless the bound holds. */
    public long getExactMinShardClockMs() {
        return hasExactBound ? minShardClockMs : 0;
    }
}
