package io.postrider.core.mailbox;

import io.postrider.core.handler.Effect;
import io.postrider.core.log.StateSampler;
import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.protocol.model.DeadLetter;
import java.util.AbstractList;
import java.util.Arrays;

/**
 * Hashes mailboxes for the comparison of replicas. It does not hash their stored form, because a field that format 1 lacked may
 * differ between a replica that replayed an old entry and one that had it in a snapshot.
 */
public final class MailboxDigests {
    private MailboxDigests() {}

    /** Hashes the positions and sizes, which is cheap enough for every mailbox in every sweep. */
    public static long hashPositions(Mailbox mailbox) {
        long hash = combineHash(mailbox.id, mailbox.epoch, mailbox.inbox.getNextOffset());
        for (Channel channel : mailbox.channels.asList()) {
            hash = combineHash(hash, channel.id, channel.getLastSequence());
        }
        for (Group group : mailbox.groups) {
            hash = combineHash(hash, group.cursor, group.briefcase == null ? 0 : group.briefcase.hashPrefix());
        }
        if (mailbox.history != null) {
            hash = combineHash(hash, 0, mailbox.history.computeHash());
        }
        return combineHash(
                hash,
                mailbox.outbox == null ? 0 : mailbox.outbox.getEntryCount(),
                mailbox.getDeadLetters().size());
    }

    public static void sampleContent(Mailbox mailbox, StateSampler sampler) {
        sampler.addText(mailbox.name);
        sampleEvents(mailbox.inbox, sampler);
        sampler.addItems(Arrays.asList(mailbox.groups), group -> sampleGroup(group, sampler));
        sampler.addItems(mailbox.subscriptions, subscription -> {
            sampler.addText(subscription.name());
            sampler.addNumber(subscription.cursor());
        });
        sampler.addItems(mailbox.getRoutes(), route -> sampleRoute(route, sampler));
        sampler.addItems(mailbox.getDeadLetters(), letter -> sampleDeadLetter(letter, sampler));
    }

    private static void sampleEvents(Inbox inbox, StateSampler sampler) {
        sampler.addNumber(inbox.getByteCount());
        sampler.addItems(new OffsetList(inbox), offset -> sampler.addBytes(inbox.readRecord(offset)));
    }

    private static void sampleGroup(Group group, StateSampler sampler) {
        sampler.addText(group.getName());
        byte[] params = group.definition.params();
        if (params != null) {
            sampler.addBytes(params);
        }
        if (group.briefcase != null) {
            group.briefcase.sampleContent(sampler);
        }
        sampler.addItems(group.getTimers(), timer -> {
            sampler.addText(timer.name());
            sampler.addNumber(timer.dueMs());
            sampler.addNumber(timer.repeatMs());
        });
    }

    private static void sampleRoute(Route route, StateSampler sampler) {
        sampler.addText(route.destination);
        sampler.addNumber(route.deliveredSequence);
        sampler.addItems(route.entries, entry -> sampler.addBytes(((Effect.Send) entry.effect()).body()));
    }

    private static void sampleDeadLetter(DeadLetter letter, StateSampler sampler) {
        sampler.addNumber(letter.id());
        byte[] record = letter.record();
        if (record != null) {
            sampler.addBytes(record);
        }
    }

    private static long combineHash(long hash, long first, long second) {
        return StateSampler.combineHash(StateSampler.combineHash(hash, first), second);
    }

    /** The offsets of the retained events. */
    private static final class OffsetList extends AbstractList<Long> {
        private final Inbox inbox;

        OffsetList(Inbox inbox) {
            this.inbox = inbox;
        }

        @Override
        public Long get(int index) {
            return inbox.getFirstOffset() + index;
        }

        @Override
        public int size() {
            return (int) inbox.getEventCount();
        }
    }
}
