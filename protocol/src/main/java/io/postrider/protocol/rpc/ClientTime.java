package io.postrider.protocol.rpc;

import io.postrider.protocol.codec.Field;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The clock of a client when it created a batch, and its promise. Each message of that batch starts with a stamp: the low 32 bits of
 * its send time on this clock.
 *
 * @param wallOffsetMs what an earlier response gave as the cluster's wall clock minus the client's, or null
 * @param promiseMs all messages with an earlier stamp are acknowledged, if the client sends them to this shard; 0 promises nothing
 * @param delayedMailboxIds the exceptions to the promise
 * @param lastBlockMs the promise does not cover a channel whose last stamp is below this, because it may have been blocked since
 * @param lastDeliveryBlockMs the same for the blocks that only the wait for a channel's own acknowledgement causes, which cannot affect an idle one
 * @param blocks the messages of the batch that follow blocked time, in {@link Block#ORDER}
 * @param hasSuppliedTimes whether the stamps are instead the low bits of times that devices have supplied. The rest then has no meaning.
 */
public record ClientTime(
        long clientKey,
        long nowMs,
        @Nullable Long wallOffsetMs,
        long promiseMs,
        List<Long> delayedMailboxIds,
        long lastBlockMs,
        long lastDeliveryBlockMs,
        List<Block> blocks,
        boolean hasSuppliedTimes,
        @Nullable SharedPromise sharedPromise) {
    public static final ClientTime SUPPLIED = new ClientTime(0, 0, null, 0, List.of(), 0, 0, List.of(), true, null);

    public static final int STAMP_BYTES = Integer.BYTES;

    /**
     * The cluster has blocked the application for {@code blockedMs} between the message {@code sequence}, which starts a run, and the one before.
     *
     * @param endMs when that ended at the latest, or 0 if that is unknown
     */
    public record Block(
            long mailboxId,
            int channelId,
            long sequence,
            long blockedMs,
            @Field(4) long endMs) {
        public static final Comparator<Block> ORDER =
                (first, second) -> first.compareToRun(second.mailboxId, second.channelId, second.sequence);

        /** In overload most runs have a block, and composed comparators would cost more than their messages. */
        public int compareToRun(long runMailboxId, int runChannelId, long firstSequence) {
            if (mailboxId != runMailboxId) {
                return Long.compare(mailboxId, runMailboxId);
            }
            return channelId == runChannelId
                    ? Long.compare(sequence, firstSequence)
                    : Integer.compare(channelId, runChannelId);
        }
    }

    /** Returns the time with the low bits of {@code stamp} that is at most {@code nowMs}. */
    public static long expandStamp(int stamp, long nowMs) {
        return nowMs - Math.max(0, (int) nowMs - stamp);
    }
}
