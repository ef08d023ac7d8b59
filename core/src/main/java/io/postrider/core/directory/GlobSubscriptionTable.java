package io.postrider.core.directory;

import io.postrider.core.directory.DirectoryCommand.ChangeGlobSubscription;
import io.postrider.core.state.Ownership;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Glob;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.GlobSubscription;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Response;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions that new mailboxes get, in the order in which they are opened. Each directory shard has all of them. See
 * journal/design/glob-subscriptions.md.
 *
 * <p>A change carries a ticket, which is the table's version at a time when its caller was waiting. It does not apply after a later
 * change that it could undo, so a late copy is harmless.
 *
 * @param additionVersion the version after the last addition
 * @param removalVersion the version after the last change that has removed or replaced anything, or could have
 */
record GlobSubscriptionTable(List<GlobSubscription> subscriptions, long additionVersion, long removalVersion) {
    static final GlobSubscriptionTable EMPTY = new GlobSubscriptionTable(List.of(), 1, 1);

    /** Applies to operators and to devices separately. */
    private static final int MAX_COUNT = 1024;

    /** A device's subscription must not take the name of a sink. */
    private static final Comparator<GlobSubscription> SINKS_FIRST =
            Comparator.comparing(subscription -> subscription.opening().isExclusive());

    long getVersion() {
        return Math.max(additionVersion, removalVersion);
    }

    long measureBytes() {
        return subscriptions.stream().mapToLong(GlobSubscription::measureBytes).sum();
    }

    /** Returns null if {@code change} may apply, and otherwise a new ticket or a failure. */
    @Nullable
    Response checkChange(ChangeGlobSubscription change) {
        if (change.ticket() < (isOpening(change) ? removalVersion : getVersion())) {
            return new DirectoryResponse.Generation(getVersion());
        }
        if (change.isRemoval() || findIndex(change.subscription()) >= 0) {
            return null;
        }
        boolean isOperator = change.subscription().token() == null;
        long count = subscriptions.stream()
                .filter(other -> (other.token() == null) == isOperator)
                .count();
        return count < MAX_COUNT
                ? null
                : new Failure(
                        ErrorCode.LIMIT_EXCEEDED,
                        (isOperator ? "operators" : "devices") + " have " + count
                                + " sinks and exclusive subscriptions with a glob; the limit is " + MAX_COUNT);
    }

    GlobSubscriptionTable applyChange(ChangeGlobSubscription change) {
        GlobSubscription subject = change.subscription();
        List<GlobSubscription> updated = new ArrayList<>(subscriptions);
        int index = findIndex(subject);
        if (change.isRemoval()) {
            updated.removeIf(other -> isRemovedBy(other, subject));
        } else if (index >= 0 && isOpening(change)) {
            // A reader that sets no delegate keeps the earlier one, as in a mailbox.
            updated.set(
                    index,
                    new GlobSubscription(subject.glob(), updated.get(index).opening(), subject.token()));
        } else {
            updated.removeIf(other -> hasSameKey(other, subject));
            updated.add(subject);
            updated.sort(SINKS_FIRST);
        }
        return isOpening(change)
                ? new GlobSubscriptionTable(List.copyOf(updated), getVersion() + 1, removalVersion)
                : new GlobSubscriptionTable(List.copyOf(updated), additionVersion, getVersion() + 1);
    }

    /** Plain openings commute, so many readers can start at once. */
    private static boolean isOpening(ChangeGlobSubscription change) {
        Operation.OpenSubscription opening = change.subscription().opening();
        return !change.isRemoval() && opening.isExclusive() && opening.reader().isEmpty();
    }

    private int findIndex(GlobSubscription subject) {
        for (int index = 0; index < subscriptions.size(); index++) {
            if (hasSameKey(subscriptions.get(index), subject)) {
                return index;
            }
        }
        return -1;
    }

    private static boolean hasSameKey(GlobSubscription first, GlobSubscription second) {
        return hasSameNameAndKind(first, second)
                && first.glob().equals(second.glob())
                && first.opening().owner().equals(second.opening().owner());
    }

    private static boolean hasSameNameAndKind(GlobSubscription first, GlobSubscription second) {
        return first.opening().name().equals(second.opening().name())
                && first.opening().isExclusive() == second.opening().isExclusive();
    }

    /** A glob that matches the text of another matches all its names. */
    private static boolean isRemovedBy(GlobSubscription subscription, GlobSubscription removal) {
        return hasSameNameAndKind(subscription, removal)
                && new Glob(removal.glob()).matchesName(subscription.glob())
                && Ownership.mayAccess(
                        subscription.opening().owner(), removal.opening().owner());
    }
}
