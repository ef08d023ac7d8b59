package io.postrider.core.shard.migration;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.ReleasedMessages;
import io.postrider.core.shard.lifecycle.apply.GroupLifecycle;
import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.core.state.ShardState;
import java.util.Arrays;

/** Corrects what formats 1 and 2 recorded of the messages that are retained for a first group. */
final class RetentionRepair {
    private RetentionRepair() {}

    static void repairMailbox(ShardState state, Mailbox mailbox) {
        limitKeptEvents(mailbox);
        migrateSubscriptions(mailbox);
        for (Group group : mailbox.groups) {
            if (group.isAtReleasedEvent()) {
                group.cursor = mailbox.inbox.getFirstOffset();
                new GroupLifecycle(state).restartGroup(group);
            }
        }
    }

    /** A cancelled detach of format 2 kept its count of released events, which then covers other offsets. */
    private static void limitKeptEvents(Mailbox mailbox) {
        long endOffset = mailbox.retainedOffset;
        long minOffset = Arrays.stream(mailbox.groups)
                .mapToLong(Group::getDetachOffset)
                .reduce(mailbox.inbox.getFirstOffset(), Math::max);
        if (!mailbox.isRetaining()) {
            mailbox.released = ReleasedMessages.NONE;
        } else if (mailbox.getGroupStartOffset() < minOffset) {
            mailbox.released = ReleasedMessages.NONE.addEvents(mailbox, Math.min(minOffset, endOffset), endOffset);
        }
    }

    /** From now on, what a subscription of format 1 has yet to acknowledge is also retained for the first group. */
    private static void migrateSubscriptions(Mailbox mailbox) {
        mailbox.subscriptions.stream()
                .filter(Subscription::endsRetention)
                .mapToLong(Subscription::cursor)
                .min()
                .ifPresent(cursor -> mailbox.retainedOffset = Math.max(mailbox.retainedOffset, cursor));
        mailbox.subscriptions = mailbox.subscriptions.stream()
                .map(subscription -> subscription.endsRetention() ? subscription.toMigrated() : subscription)
                .toList();
    }
}
