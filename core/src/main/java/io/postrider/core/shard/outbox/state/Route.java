package io.postrider.core.shard.outbox.state;

import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.runtime.Cancellable;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sends of an outbox to one destination. Its channel is committed before any message is sent on it. */
public final class Route {
    public final String destination;
    public final ArrayDeque<OutboxEntry> entries = new ArrayDeque<>(1);
    /** Unique within the mailbox; it changes when the route needs a new channel. */
    public long id;
    /** The destination's mailbox id, or 0 until the channel is committed. */
    public long destinationId;

    public int channelId;
    /** The first entry has the next sequence number. */
    public long deliveredSequence;

    public int idleMinutes;

    /** If not 0, a history that a forced recovery has lost may have used the sequences from this one for other sends. */
    public long firstUncertainSequence;

    /** The number of sends that a lost history delivered. */
    public long lostSendCount;

    private @Nullable RepeatCounts matchedSends;

    /** The latest channel that the route had before a reset or a recovery. Its messages and those of earlier ones are accounted for. */
    private @Nullable ChannelKey knownChannel;

    /** The event time up to which this leader's sends have passed on the marks of their mailbox. Not replicated. */
    public long markedUntilMs;

    /** The leader's sender for this route. Not replicated. */
    public @Nullable Cancellable sender;

    /** The stored form, without the entries. Only format 3 has {@code silences}. */
    public record Image(
            String destination,
            long id,
            long destinationId,
            int channelId,
            long deliveredSequence,
            int idleMinutes,
            long firstUncertainSequence,
            List<Silence> silences,
            long lostSendCount,
            @Nullable RepeatCounts matchedSends,
            @Nullable ChannelKey knownChannel) {}

    public Route(Image image) {
        destination = image.destination();
        id = image.id();
        destinationId = image.destinationId();
        channelId = image.channelId();
        deliveredSequence = image.deliveredSequence();
        idleMinutes = image.idleMinutes();

        firstUncertainSequence = image.firstUncertainSequence();
        lostSendCount = image.lostSendCount();
        matchedSends = image.matchedSends();
        knownChannel = image.knownChannel();
    }

    public void recordKnownChannel() {
        if (destinationId != 0 && firstUncertainSequence == 0) {
            knownChannel = new ChannelKey(destinationId, channelId);
        }
    }

    /** Returns the id after which the destination's channels from this mailbox may belong to a lost history. */
    public int getKnownChannelId() {
        return knownChannel != null && knownChannel.mailboxId() == destinationId ? knownChannel.channelId() : 0;
    }

    /** Returns whether the lost history may have delivered {@code send}, and then counts it. */
    public boolean tryMatchLostSend(OutboxEntry send) {
        RepeatCounts counts = matchedSends == null ? RepeatCounts.NONE : matchedSends;
        if (counts.countPredecessors(send) >= lostSendCount) {
            return false;
        }
        matchedSends = counts.addEffect(send);
        return true;
    }

    public Image toImage() {
        return new Image(
                destination,
                id,
                destinationId,
                channelId,
                deliveredSequence,
                idleMinutes,
                firstUncertainSequence,
                List.of(),
                lostSendCount,
                matchedSends,
                knownChannel);
    }
}
