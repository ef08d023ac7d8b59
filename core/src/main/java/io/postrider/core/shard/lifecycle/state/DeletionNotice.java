package io.postrider.core.shard.lifecycle.state;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.DirectoryRequest.Tombstone;
import java.util.Comparator;
import java.util.List;

/**
 * What others must learn about a deleted mailbox. The shard keeps it until the name is free.
 *
 * @param sources the outboxes that have a channel to the mailbox
 * @param destinations with {@code effectIds}, the content of the mailbox's tombstone
 */
public record DeletionNotice(
        long mailboxId, List<Source> sources, List<String> destinations, List<RequestId> effectIds) {
    /** The deleted mailbox accepted the sends of {@code mailbox} up to {@code lastSequence}. */
    public record Source(String mailbox, int channelId, long lastSequence) {}

    public static DeletionNotice of(Mailbox mailbox) {
        return new DeletionNotice(
                mailbox.id,
                mailbox.channels.asList().stream()
                        .filter(channel -> channel.sender.identity().kind() == SenderIdentity.Kind.OUTBOX)
                        .map(channel ->
                                new Source(channel.sender.identity().name(), channel.id, channel.getLastSequence()))
                        .sorted(Comparator.comparingInt(Source::channelId))
                        .toList(),
                mailbox.getRoutes().stream().map(route -> route.destination).toList(),
                mailbox.formatVersion >= 3 ? listEffectsOfOthers(mailbox) : List.of());
    }

    /** A mailbox checks no effect on itself, and jobs that delete themselves would displace the effects that are checked. */
    private static List<RequestId> listEffectsOfOthers(Mailbox mailbox) {
        return mailbox.requests.listEffectIds(Tombstone.MAX_EFFECT_COUNT).stream()
                .filter(effectId -> effectId.sessionId() != -mailbox.id)
                .toList();
    }
}
