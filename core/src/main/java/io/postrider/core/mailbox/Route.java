package io.postrider.core.mailbox;

import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.runtime.Cancellable;
import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeMap;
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

    /** The leader's sender for this route. Not replicated. */
    public @Nullable Cancellable sender;

    /** The silences of senders upstream, by the sequence of the send that ends each, on the mailbox's clock. */
    private @Nullable TreeMap<Long, Silence> silences;

    /** The stored form, without the entries. */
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

    Route(Image image) {
        destination = image.destination();
        id = image.id();
        destinationId = image.destinationId();
        channelId = image.channelId();
        deliveredSequence = image.deliveredSequence();
        idleMinutes = image.idleMinutes();
        image.silences().forEach(this::addSilence);
        firstUncertainSequence = image.firstUncertainSequence();
        lostSendCount = image.lostSendCount();
        matchedSends = image.matchedSends();
        knownChannel = image.knownChannel();
    }

    void recordKnownChannel() {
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

    public void addSilence(Silence silence) {
        silences = silences == null ? new TreeMap<>() : silences;
        silences.headMap(deliveredSequence, true).clear();
        silences.put(silence.sequence(), silence);
    }

    public @Nullable Silence findSilence(long sequence) {
        return silences == null ? null : silences.get(sequence);
    }

    public void clearSilences() {
        silences = null;
    }

    /** Gives the silences of the undelivered sends the sequences of a new channel. */
    void renumberSilences() {
        if (silences != null) {
            List<Silence> pending =
                    List.copyOf(silences.tailMap(deliveredSequence, false).values());
            silences.clear();
            for (Silence silence : pending) {
                long sequence = silence.sequence() - deliveredSequence;
                silences.put(sequence, silence.withPosition(sequence, silence.endMs()));
            }
        }
    }

    /**
     * Returns the last send whose cause may have left its client by {@code sentMs} on the mailbox's clock. {@code hasUnorderedSend}
     * says that a lagging group may have sent behind a {@code BACKLOG} mark.
     */
    public long findLastSequence(long sentMs, boolean hasUnorderedSend) {
        long lastSequence = deliveredSequence + entries.size();
        if (silences != null) {
            for (Silence silence : silences.subMap(deliveredSequence, false, lastSequence, true)
                    .values()) {
                boolean mayPrecedeOlderSends = silence.uncertainty() == Uncertainty.ROUTE_BACKLOG
                        || (hasUnorderedSend && silence.uncertainty() == Uncertainty.BACKLOG);
                if (silence.endMs() > sentMs && !mayPrecedeOlderSends) {
                    return silence.sequence() - 1;
                }
            }
        }
        return lastSequence;
    }

    Image toImage() {
        return new Image(
                destination,
                id,
                destinationId,
                channelId,
                deliveredSequence,
                idleMinutes,
                firstUncertainSequence,
                silences == null
                        ? List.of()
                        : List.copyOf(silences.tailMap(deliveredSequence, false).values()),
                lostSendCount,
                matchedSends,
                knownChannel);
    }
}
