package io.postrider.core.state;

import io.postrider.core.mailbox.EventTimes;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.rpc.ClientTime;
import io.postrider.protocol.rpc.MessageRun;
import java.util.Collections;
import java.util.List;

/**
 * The clock of a client when it created a batch with stamps, or answered a query.
 *
 * @param wallOffsetMs converts the client's clock to the scale of the cluster's wall clock
 * @param minShardClockMs the client's lower bound for the shard's clock at {@code nowMs}, or 0 if it has none
 * @param hasExactBound whether that bound holds: it stems from this leader, whose clock has not stopped, and {@code nowMs} was the present
 */
public record SenderClock(
        long clientKey,
        long nowMs,
        long wallOffsetMs,
        long minShardClockMs,
        boolean hasExactBound,
        List<ClientTime.Block> blocks) {
    /** The key of a clock whose stamps become no event times. */
    public static final long NO_CLIENT = 0;

    /** The offset of the wall clocks changes only beyond this error, so that {@code ctx.nowMs} keeps the gaps between messages. */
    public static final int MAX_WALL_ERROR_MS = 1000;

    public boolean hasEventTimes() {
        return clientKey != NO_CLIENT;
    }

    /** Returns the blocked time that precedes the run at {@code position}. */
    public long findBlockedMs(byte[] array, int position) {
        if (blocks.isEmpty()) {
            return 0;
        }
        ClientTime.Block key = new ClientTime.Block(
                LittleEndian.getLong(array, position + MessageRun.MAILBOX_ID),
                LittleEndian.getInt(array, position + MessageRun.CHANNEL_ID),
                LittleEndian.getLong(array, position + MessageRun.FIRST_SEQUENCE),
                0);
        int index = Collections.binarySearch(blocks, key, ClientTime.Block.ORDER);
        return index < 0 ? 0 : blocks.get(index).blockedMs();
    }

    /** Gives {@code times} the event time of the message whose stamp is at {@code position}. */
    public void readStamp(Mailbox mailbox, byte[] array, int position, EventTimes times) {
        long sentMs = ClientTime.expandStamp(LittleEndian.getInt(array, position), nowMs);
        mailbox.lastStampMs = sentMs;
        times.setStamp(sentMs + mailbox.inputOffsetMs, sentMs + wallOffsetMs);
    }

    /** Returns by how much this clock is certainly ahead of that of the bound {@code mailbox}, when the shard has {@code shardClockMs}. */
    public long computeLeadMs(Mailbox mailbox, long shardClockMs) {
        return nowMs + mailbox.inputOffsetMs - (shardClockMs + mailbox.clockOffsetMs);
    }
}
