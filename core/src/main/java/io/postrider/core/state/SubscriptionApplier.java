package io.postrider.core.state;

import io.postrider.core.mailbox.ImmutableLists;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Subscription;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import java.util.function.Function;

/** Opens, advances and deletes the subscriptions of a mailbox. */
final class SubscriptionApplier {
    private SubscriptionApplier() {}

    static OperationResult openSubscription(Mailbox mailbox, Operation.OpenSubscription open) {
        if (mailbox.findSubscription(open.name()) == null) {
            long endOffset = mailbox.inbox.getNextOffset();
            long cursor = open.temporary() || hasDurableSubscription(mailbox) ? endOffset : mailbox.getStartOffset();
            mailbox.subscriptions = ImmutableLists.append(
                    mailbox.subscriptions,
                    new Subscription(
                            open.name(),
                            cursor,
                            open.temporary(),
                            0,
                            open.owner(),
                            open.owner().isEmpty() ? 0 : endOffset));
        }
        return updateSubscription(mailbox, open.name(), open.owner(), subscription -> {
            if (subscription.owner().isEmpty()) {
                replaceSubscription(mailbox, subscription.withOwner(open.owner()));
            }
            return new OperationResult.Messages(
                    mailbox.readerOffsets.toReaderOffset(subscription.cursor()), Slice.EMPTY);
        });
    }

    static OperationResult acknowledgeOffset(Mailbox mailbox, Operation.Acknowledge acknowledge) {
        return updateSubscription(mailbox, acknowledge.name(), acknowledge.owner(), subscription -> {
            long lastOffset = mailbox.readerOffsets.toReaderOffset(mailbox.inbox.getNextOffset()) - 1;
            if (acknowledge.offset() > lastOffset) {
                return new Failure(
                        ErrorCode.INVALID_ARGUMENT,
                        "offset " + acknowledge.offset() + " is beyond the last offset " + lastOffset + " of '"
                                + mailbox.name + "'");
            }
            long cursor =
                    Math.max(subscription.cursor(), mailbox.readerOffsets.toInboxOffset(acknowledge.offset() + 1));
            replaceSubscription(mailbox, subscription.withCursor(cursor, 0));
            return OperationResult.COMPLETED;
        });
    }

    static OperationResult deleteSubscription(Mailbox mailbox, Operation.DeleteSubscription delete) {
        if (mailbox.findSubscription(delete.name()) == null) {
            return OperationResult.COMPLETED;
        }
        return updateSubscription(mailbox, delete.name(), delete.owner(), subscription -> {
            // Messages that were retained before the subscription existed are not its to discard.
            boolean hasOlderMessages =
                    mailbox.inbox.findMessage(mailbox.getStartOffset()) < subscription.openedAtOffset();
            mailbox.subscriptions = ImmutableLists.remove(mailbox.subscriptions, subscription);
            if (subscription.endsRetention()
                    || !(subscription.temporary() || hasOlderMessages || hasDurableSubscription(mailbox))) {
                mailbox.retainedOffset = mailbox.inbox.getNextOffset();
            }
            return OperationResult.COMPLETED;
        });
    }

    private static OperationResult updateSubscription(
            Mailbox mailbox, String name, String caller, Function<Subscription, OperationResult> update) {
        Subscription subscription = mailbox.findSubscription(name);
        if (subscription == null) {
            return Failures.describeMissingSubscription(mailbox, name);
        }
        Failure refusal = Ownership.checkAccess("subscription", name, subscription.owner(), caller);
        return refusal == null ? update.apply(subscription) : refusal;
    }

    private static void replaceSubscription(Mailbox mailbox, Subscription updated) {
        mailbox.subscriptions = mailbox.subscriptions.stream()
                .map(other -> other.name().equals(updated.name()) ? updated : other)
                .toList();
        if (!updated.temporary() && !updated.endsRetention()) {
            mailbox.retainedOffset = Math.max(mailbox.retainedOffset, updated.cursor());
        }
    }

    private static boolean hasDurableSubscription(Mailbox mailbox) {
        return mailbox.subscriptions.stream().anyMatch(subscription -> !subscription.temporary());
    }
}
