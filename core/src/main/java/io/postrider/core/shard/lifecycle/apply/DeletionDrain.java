package io.postrider.core.shard.lifecycle.apply;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.SenderIdentity;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first phase of a deletion without force. The mailbox refuses other senders and its timers stop, but its groups stay
 * attached until no message can reach them: from the backlog, from their own sends, or from a replayed dead letter.
 */
public final class DeletionDrain {
    // These end a loop of sends to the own mailbox. The refused send is a dead letter, whose replay continues the loop.
    private static final int MIN_OWN_SEND_COUNT = 1024;
    private static final int OWN_SENDS_PER_EVENT = 16;

    private DeletionDrain() {}

    public static void beginDrain(Mailbox mailbox) {
        long eventCount = mailbox.inbox.getEventCount() + (mailbox.outbox == null ? 0 : mailbox.outbox.getEntryCount());
        mailbox.drainEndOffset = mailbox.inbox.getNextOffset() + MIN_OWN_SEND_COUNT + OWN_SENDS_PER_EVENT * eventCount;
    }

    /** Call it before a replay. A late copy of a refused send must not be accepted under the new limit. */
    public static void extendDrain(Mailbox mailbox) {
        Route route = findOwnRoute(mailbox);
        if (mailbox.isDraining() && (route == null || route.entries.isEmpty())) {
            for (Channel channel : List.copyOf(mailbox.channels.asList())) {
                if (isOwnOutbox(mailbox, channel.sender.identity())
                        && (route == null || route.channelId != channel.id)) {
                    mailbox.removeChannel(channel.id);
                }
            }
            beginDrain(mailbox);
        }
    }

    public static boolean refusesSender(Mailbox mailbox, SenderIdentity sender) {
        return mailbox.deleting
                && !(mailbox.inbox.getNextOffset() < mailbox.drainEndOffset
                        && isOwnOutbox(mailbox, sender)
                        && !mailbox.isRetaining());
    }

    public static void detachGroupsIfDrained(Mailbox mailbox) {
        if (mailbox.isDraining() && isDrained(mailbox)) {
            mailbox.drainEndOffset = 0;
            Arrays.stream(mailbox.groups).forEach(GroupLifecycle::beginDetach);
        }
    }

    private static boolean isDrained(Mailbox mailbox) {
        Route route = findOwnRoute(mailbox);
        return Arrays.stream(mailbox.groups)
                        .allMatch(group -> group.error == null && group.hasCommitted(mailbox.inbox.getNextOffset()))
                && (route == null || route.entries.isEmpty())
                && mailbox.getDeadLetters().stream().noneMatch(letter -> needsGroup(mailbox, letter));
    }

    private static boolean needsGroup(Mailbox mailbox, DeadLetter letter) {
        return letter.record() != null
                && (!letter.isEffect() || letter.subject().equals("send " + mailbox.name));
    }

    private static boolean isOwnOutbox(Mailbox mailbox, SenderIdentity sender) {
        return sender.kind() == SenderIdentity.Kind.OUTBOX && sender.name().equals(mailbox.name);
    }

    private static @Nullable Route findOwnRoute(Mailbox mailbox) {
        return mailbox.outbox == null ? null : mailbox.outbox.findRoute(mailbox.name);
    }
}
