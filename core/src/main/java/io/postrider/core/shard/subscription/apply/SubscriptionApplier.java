package io.postrider.core.shard.subscription.apply;

import io.postrider.core.collection.ImmutableLists;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.lifecycle.apply.Failures;
import io.postrider.core.shard.recovery.apply.RestartGuard;
import io.postrider.core.shard.subscription.state.Lease;
import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.core.state.Command;
import io.postrider.core.state.Ownership;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Webhook;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.GlobSubscription;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Principal;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Opens, advances and deletes the subscriptions of a mailbox. */
public final class SubscriptionApplier {
    /** A tail that reads at full speed is not this far behind, even in a burst that fills the backlog. */
    private static final long MAX_TAIL_LAG_MS = 5000;

    private SubscriptionApplier() {}

    public static OperationResult openSubscription(Mailbox mailbox, Operation.OpenSubscription open) {
        if (!open.reader().isEmpty() && !Ownership.isOperator(open.owner())) {
            return new Failure(
                    ErrorCode.UNAUTHORIZED,
                    "only an operator may set the reader of subscription '" + open.name() + "'");
        }
        Subscription subscription = mailbox.findSubscription(open.name());
        Webhook webhook = open.webhook();
        if (webhook != null && subscription != null && subscription.webhook() == null) {
            return describeOtherKind(mailbox, subscription);
        }
        if (subscription != null && open.isExclusive() != (subscription.lease() != null)) {
            return describeExclusivity(mailbox, subscription);
        }
        if (subscription == null) {
            long endOffset = mailbox.inbox.getNextOffset();
            long cursor = open.temporary() || hasDurableSubscription(mailbox) ? endOffset : mailbox.getStartOffset();
            if (open.temporary() && open.startsAtOldest()) {
                cursor = mailbox.inbox.getFirstOffset();
            }
            subscription = new Subscription(
                    open.name(),
                    cursor,
                    open.temporary(),
                    0,
                    open.owner(),
                    open.owner().isEmpty() ? 0 : endOffset,
                    "");
            subscription = open.isExclusive() ? subscription.withLease(Lease.INITIAL) : subscription;
            mailbox.subscriptions = ImmutableLists.append(mailbox.subscriptions, subscription);
        } else if (subscription.owner().isEmpty() && !open.owner().isEmpty()) {
            if (subscription.endsRetention()) {
                mailbox.retainedOffset = Math.max(mailbox.retainedOffset, subscription.cursor());
            }
            subscription = subscription.withOwner(open.owner());
            replaceSubscription(mailbox, subscription);
        } else {
            Failure refusal = checkReader(subscription, open.owner());
            if (refusal != null) {
                return refusal;
            }
        }
        if (open.holderId() != 0) {
            subscription = subscription.withHolder(open.holderId());
            replaceSubscription(mailbox, subscription);
        }
        if (webhook != null) {
            replaceSubscription(mailbox, subscription.withWebhook(webhook));
        } else if (!open.reader().isEmpty()) {
            replaceSubscription(
                    mailbox, subscription.withOwner(Principal.OPERATOR_NAME).withReader(open.reader()));
        }
        if (subscription.isUnverified() && !open.isExclusive()) {
            RestartGuard.verifyReader(mailbox, open.name());
        }
        return new OperationResult.Messages(mailbox.readerOffsets.toReaderOffset(subscription.cursor()), Slice.EMPTY);
    }

    /** Returns what opens the matching {@code subscriptions} in a new mailbox. Of two that conflict, the first applies. */
    public static Consumer<Mailbox> createSubscriber(List<GlobSubscription.Admitted> subscriptions) {
        List<Predicate<String>> filters = subscriptions.stream()
                .map(item -> item.subscription()
                        .createNameFilter()
                        .and(Predicate.not(Set.copyOf(item.vetoedNames())::contains)))
                .toList();
        return mailbox -> {
            for (int index = 0; index < filters.size(); index++) {
                if (filters.get(index).test(mailbox.name)) {
                    openSubscription(
                            mailbox, subscriptions.get(index).subscription().opening());
                }
            }
        };
    }

    public static OperationResult acknowledgeOffset(
            ShardState state, Mailbox mailbox, Operation.Acknowledge acknowledge) {
        Subscription subscription = mailbox.findSubscription(acknowledge.name());
        if (subscription == null) {
            return Failures.describeMissingSubscription(mailbox, acknowledge.name());
        }
        Failure refusal = checkReader(subscription, acknowledge.owner());
        Lease lease = subscription.lease();
        if (refusal == null
                && (acknowledge.leaseId() == 0
                        ? lease != null
                        : lease == null || lease.id() != acknowledge.leaseId())) {
            return answerFormerHolder(state, mailbox, subscription, acknowledge);
        }
        refusal = refusal == null ? RestartGuard.checkOffset(mailbox, subscription, acknowledge.offset() + 1) : refusal;
        if (refusal != null) {
            return refusal;
        }
        long lastOffset = mailbox.readerOffsets.toReaderOffset(mailbox.inbox.getNextOffset()) - 1;
        if (acknowledge.offset() > lastOffset) {
            return new Failure(
                    ErrorCode.INVALID_ARGUMENT,
                    "offset " + acknowledge.offset() + " is beyond the last offset " + lastOffset + " of '"
                            + mailbox.name + "'");
        }
        if (mailbox.readerOffsets.isSkippedByRestart(acknowledge.offset())) {
            return new Failure(
                    ErrorCode.INVALID_ARGUMENT,
                    "no message of '" + mailbox.name + "' has offset " + acknowledge.offset()
                            + ", which a restart has skipped. If the cluster was restored from a backup, open the subscription again");
        }
        long cursor = mailbox.readerOffsets.toInboxOffset(acknowledge.offset() + 1);
        if (cursor > subscription.cursor()) {
            releaseRetainedMessages(mailbox, subscription.withCursor(cursor, 0));
        }
        Subscription advanced = subscription.withCursor(Math.max(cursor, subscription.cursor()), 0);
        // The reader of a subscription of format 1 keeps its access when an operator becomes the owner.
        replaceSubscription(mailbox, advanced.owner().isEmpty() ? advanced.withReader(acknowledge.owner()) : advanced);
        return OperationResult.COMPLETED;
    }

    private static OperationResult answerFormerHolder(
            ShardState state, Mailbox mailbox, Subscription subscription, Operation.Acknowledge acknowledge) {
        if (acknowledge.leaseId() == 0) {
            return describeExclusivity(mailbox, subscription);
        }
        Lease lease = subscription.lease();
        // The retransmission of an acknowledgement that has applied gets the same result.
        if (lease != null
                && lease.previousId() == acknowledge.leaseId()
                && acknowledge.offset() < mailbox.readerOffsets.toReaderOffset(lease.startOffset())) {
            return OperationResult.COMPLETED;
        }
        // Only the end of the previous lease is recorded, so an older one may have applied a copy of this request.
        boolean isInDoubt = state.getFormatVersion() >= 5
                && lease != null
                && lease.previousId() != acknowledge.leaseId()
                && acknowledge.offset() < mailbox.readerOffsets.toReaderOffset(lease.startOffset());
        return new Failure(
                ErrorCode.LEASE_LOST,
                "lease " + acknowledge.leaseId() + " on subscription '" + subscription.name() + "' of '" + mailbox.name
                        + "' has ended; "
                        + (isInDoubt
                                ? "this lease or a later one has acknowledged the messages, so they are not delivered again"
                                : "the next holder gets the unacknowledged messages"),
                isInDoubt);
    }

    public static void grantLease(ShardState state, Command.GrantLease grant) {
        Mailbox mailbox = state.findForUpdate(grant.mailboxId());
        Subscription subscription = mailbox == null ? null : mailbox.findSubscription(grant.subscription());
        Lease previous = subscription == null ? null : subscription.lease();
        if (mailbox != null && subscription != null && previous != null && previous.id() == grant.previousId()) {
            Lease lease = new Lease(grant.leaseId(), grant.holderId(), previous.id(), subscription.cursor());
            // The new id also fences the offsets that a restore has lost.
            replaceSubscription(mailbox, subscription.withLease(lease).withOffsetLimit(0));
            state.listener.onMailboxChanged(mailbox);
        }
    }

    /** Refuses a reader that is exclusive while {@code subscription} is not, or the reverse. */
    public static Failure describeExclusivity(Mailbox mailbox, Subscription subscription) {
        return new Failure(
                ErrorCode.INVALID_ARGUMENT,
                "subscription '" + subscription.name() + "' of '" + mailbox.name + "' is "
                        + (subscription.lease() == null
                                ? "not exclusive; delete it or use another name"
                                : "exclusive; open it with exclusive: true"));
    }

    public static OperationResult deleteSubscription(
            ShardState state, Mailbox mailbox, Operation.DeleteSubscription delete) {
        Subscription subscription = mailbox.findSubscription(delete.name());
        if (subscription == null && delete.requiresSink() && state.getFormatVersion() >= 5) {
            return new OperationResult.Counted(0);
        }
        if (subscription == null || (delete.isExclusive() && subscription.lease() == null)) {
            return OperationResult.COMPLETED;
        }
        Failure refusal = Ownership.checkAccess("subscription", delete.name(), subscription.owner(), delete.owner());
        if (refusal != null) {
            return refusal;
        }
        if (delete.requiresSink() && subscription.webhook() == null) {
            return describeOtherKind(mailbox, subscription);
        }
        if (delete.holderId() != 0 && subscription.holderId() != 0 && delete.holderId() != subscription.holderId()) {
            return OperationResult.COMPLETED;
        }
        // Messages that were retained before the subscription existed are not its to discard.
        boolean hasOlderMessages = mailbox.inbox.findMessage(mailbox.getStartOffset()) < subscription.openedAtOffset();
        mailbox.subscriptions = ImmutableLists.remove(mailbox.subscriptions, subscription);
        if (subscription.endsRetention()) {
            mailbox.retainedOffset = mailbox.inbox.getNextOffset();
        } else if (!(hasOlderMessages || hasDurableSubscription(mailbox))) {
            releaseRetainedMessages(mailbox, subscription.withCursor(mailbox.inbox.getNextOffset(), 0));
        }
        return OperationResult.COMPLETED;
    }

    /** Ends the lagging tails that alone retain the oldest events of a full backlog. Their next poll fails, so no gap is silent. */
    public static void endLaggingTails(ShardState state, Mailbox mailbox) {
        if (mailbox.subscriptions.isEmpty()) {
            return;
        }
        long neededOffset = LongStream.concat(
                        Arrays.stream(mailbox.groups).filter(Group::holdsEvents).mapToLong(group -> group.cursor),
                        mailbox.subscriptions.stream()
                                .filter(subscription -> !subscription.temporary())
                                .mapToLong(Subscription::cursor))
                .reduce(mailbox.getGroupStartOffset(), Math::min);
        List<Subscription> remaining = mailbox.subscriptions.stream()
                .filter(subscription ->
                        subscription.cursor() >= neededOffset || !isLaggingTail(mailbox, subscription, state.timeMs))
                .toList();
        if (remaining.size() < mailbox.subscriptions.size()) {
            mailbox.subscriptions = remaining;
            mailbox.releaseConsumedEvents();
            state.listener.onMailboxChanged(mailbox);
        }
    }

    public static boolean isLaggingTail(Mailbox mailbox, Subscription subscription, long nowMs) {
        return subscription.temporary()
                && subscription.cursor() < mailbox.inbox.getNextOffset()
                && nowMs - mailbox.inbox.readEvent(subscription.cursor()).acceptedAtMs() >= MAX_TAIL_LAG_MS;
    }

    public static void discardKeptMessages(ShardState state, long mailboxId) {
        Mailbox mailbox = state.findForUpdate(mailboxId);
        if (mailbox != null) {
            mailbox.released = mailbox.released.discardKeptEvents(mailbox);
            state.finishUpdate(mailbox);
        }
    }

    /** Returns null if {@code caller} may open, poll and acknowledge {@code subscription}. */
    public static @Nullable Failure checkReader(Subscription subscription, String caller) {
        boolean isDelegated = subscription.owner().equals(Principal.OPERATOR_NAME)
                && !subscription.reader().isEmpty();
        return Ownership.checkAccess(
                "subscription",
                subscription.name(),
                isDelegated ? subscription.reader() : subscription.owner(),
                caller);
    }

    private static Failure describeOtherKind(Mailbox mailbox, Subscription subscription) {
        return new Failure(
                ErrorCode.INVALID_ARGUMENT,
                "'" + subscription.name() + "' of '" + mailbox.name + "' is a subscription, not a sink");
    }

    private static void replaceSubscription(Mailbox mailbox, Subscription updated) {
        mailbox.subscriptions = mailbox.subscriptions.stream()
                .map(other -> other.name().equals(updated.name()) ? updated : other)
                .toList();
    }

    private static void releaseRetainedMessages(Mailbox mailbox, Subscription subscription) {
        if (subscription.temporary()
                || subscription.endsRetention()
                || subscription.cursor() <= mailbox.retainedOffset) {
            return;
        }
        if (mailbox.isRetaining()) {
            mailbox.released = mailbox.released.addEvents(mailbox, mailbox.retainedOffset, subscription.cursor());
        }
        mailbox.retainedOffset = subscription.cursor();
    }

    private static boolean hasDurableSubscription(Mailbox mailbox) {
        return mailbox.subscriptions.stream().anyMatch(subscription -> !subscription.temporary());
    }
}
