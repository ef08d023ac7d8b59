package io.postrider.core.shard.lifecycle.apply;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import org.jspecify.annotations.Nullable;

/** Finds what a delete without {@code force} would discard. */
public final class DeletionRules {
    private DeletionRules() {}

    /** Returns null unless the deletion of {@code mailbox} needs an action of the operator or of a subscriber. */
    public static @Nullable Failure findObstacle(Mailbox mailbox) {
        return findObstacle(mailbox, Long.MAX_VALUE);
    }

    /** Ignores the unread messages from {@code endOffset} on. */
    public static @Nullable Failure findObstacle(Mailbox mailbox, long endOffset) {
        Group suspended = mailbox.findSuspendedGroup();
        Failure failure = suspended != null
                ? Failures.describeSuspension(suspended)
                : mailbox.getDeadLetters().isEmpty()
                        ? findUnreadMessages(mailbox, endOffset)
                        : Failures.describeDeadLetters(mailbox, "that a delete without force does not discard");
        // A deletion cannot be cancelled once it has begun, because groups may have run onDetach.
        return failure == null || !mailbox.deleting
                ? failure
                : new Failure(
                        failure.code(),
                        failure.message() + "; the deletion has begun, and completes when that is resolved",
                        true);
    }

    private static @Nullable Failure findUnreadMessages(Mailbox mailbox, long endOffset) {
        for (Subscription subscription : mailbox.subscriptions) {
            if (!subscription.temporary() && hasMessageFrom(mailbox, subscription.cursor(), endOffset)) {
                return describeUnreadMessages(
                        mailbox,
                        subscription.cursor(),
                        "subscription '" + subscription.name() + "' has not acknowledged");
            }
        }
        return hasMessageFrom(mailbox, mailbox.getStartOffset(), endOffset)
                ? describeUnreadMessages(mailbox, mailbox.getStartOffset(), "no group or subscription has received")
                : null;
    }

    public static boolean hasRetainedMessage(Mailbox mailbox) {
        return hasMessageFrom(mailbox, mailbox.getStartOffset(), Long.MAX_VALUE);
    }

    private static boolean hasMessageFrom(Mailbox mailbox, long offset, long endOffset) {
        return mailbox.inbox.findMessage(offset) < Math.min(endOffset, mailbox.inbox.getNextOffset());
    }

    private static Failure describeUnreadMessages(Mailbox mailbox, long offset, String detail) {
        return new Failure(
                ErrorCode.UNREAD_MESSAGES,
                "mailbox '" + mailbox.name + "' has messages from offset "
                        + mailbox.readerOffsets.toReaderOffset(offset) + " that " + detail
                        + "; only a delete with force discards them");
    }
}
