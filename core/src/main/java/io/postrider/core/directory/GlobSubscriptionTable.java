package io.postrider.core.directory;

import io.postrider.core.directory.DirectoryCommand.ChangeGlobSubscription;
import io.postrider.core.state.Ownership;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Glob;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.DirectoryResponse.Coverage;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.GlobSubscription;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.DeviceToken;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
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

    /** The same for exact names, each of which is in only one shard. */
    private static final int MAX_NAME_COUNT = 4096;

    private static final int TOKEN_DIVISOR = 4;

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
        String holder = isOperator ? "operators have " : "devices have ";
        return checkCount(change.subscription(), other -> (other.token() == null) == isOperator, 1, holder);
    }

    /** Returns null unless {@code added} would give one issued token too much of the space that all devices share. */
    @Nullable
    Failure checkTokenLimit(GlobSubscription added) {
        String owner = added.opening().owner();
        return added.token() == null || owner.equals(DeviceToken.SHARED.name()) || findIndex(added) >= 0
                ? null
                : checkCount(
                        added,
                        other -> other.opening().owner().equals(owner),
                        TOKEN_DIVISOR,
                        "token '" + owner + "' has ");
    }

    private @Nullable Failure checkCount(
            GlobSubscription added, Predicate<GlobSubscription> isCounted, int divisor, String holder) {
        boolean isGlob = Selector.isGlob(added.glob());
        long count = subscriptions.stream()
                .filter(other -> Selector.isGlob(other.glob()) == isGlob)
                .filter(isCounted)
                .count();
        int maxCount = (isGlob ? MAX_COUNT : MAX_NAME_COUNT) / divisor;
        String subject = isGlob
                ? " sinks and exclusive subscriptions with a glob"
                : " exclusive subscriptions of missing mailboxes in one directory shard";
        return count < maxCount
                ? null
                : new Failure(ErrorCode.LIMIT_EXCEEDED, holder + count + subject + "; the limit is " + maxCount);
    }

    /** Returns the entries that match any of {@code names}. */
    List<GlobSubscription> listMatches(Set<String> names) {
        return subscriptions.stream()
                .filter(entry -> matchesAny(entry.glob(), names))
                .toList();
    }

    static boolean matchesAny(String pattern, Set<String> names) {
        return Selector.isGlob(pattern)
                ? names.stream().anyMatch(new Glob(pattern)::matchesName)
                : names.contains(pattern);
    }

    /** The entry of a name ends with the creation of its mailbox, since readers that only close would fill the table. */
    GlobSubscriptionTable removeNames(Set<String> createdNames) {
        List<GlobSubscription> remaining = subscriptions.stream()
                .filter(entry -> entry.firstMailboxId() == 0 || !createdNames.contains(entry.glob()))
                .toList();
        return new GlobSubscriptionTable(remaining, additionVersion, removalVersion);
    }

    /** Returns how far the entries that the owner of {@code subject} may read, or may remove, cover its glob. */
    Coverage findCoverage(GlobSubscription subject, boolean isRemoval) {
        if (isRemoval) {
            return subscriptions.stream().anyMatch(entry -> isRemovedBy(entry, subject, true))
                    ? Coverage.FULL
                    : Coverage.NONE;
        }
        return subscriptions.stream()
                .filter(entry -> hasSameNameAndKind(entry, subject)
                        && new Glob(entry.glob()).matchesName(subject.glob())
                        && Ownership.mayAccess(
                                entry.opening().reader().isEmpty()
                                        ? entry.opening().owner()
                                        : entry.opening().reader(),
                                subject.opening().owner()))
                .map(entry -> entry.hasInScope(subject.glob()) || Objects.equals(entry.token(), subject.token())
                        ? Coverage.FULL
                        : Coverage.PARTIAL)
                .max(Comparator.naturalOrder())
                .orElse(Coverage.NONE);
    }

    /** Returns the id from which mailboxes have had the entry of {@code subject}, or 0. */
    long findFirstMailboxId(GlobSubscription subject) {
        int index = findIndex(subject);
        return index < 0 ? 0 : subscriptions.get(index).firstMailboxId();
    }

    GlobSubscriptionTable applyChange(ChangeGlobSubscription change, long nextMailboxId) {
        GlobSubscription subject = change.subscription();
        boolean isFormat5 = change.formatVersion() >= 5;
        List<GlobSubscription> updated = new ArrayList<>(subscriptions);
        int index = findIndex(subject);
        // A reader that sets no delegate keeps the earlier one, as in a mailbox.
        boolean keepsOpening = index >= 0 && isOpening(change);
        GlobSubscription entry = new GlobSubscription(
                subject.glob(),
                keepsOpening ? updated.get(index).opening() : subject.opening(),
                subject.token(),
                isFormat5 ? nextMailboxId : 0);
        if (change.isRemoval()) {
            updated.removeIf(other -> isRemovedBy(other, subject, isFormat5));
        } else if (index < 0 || !isFormat5 || !isRepeat(index, entry, keepsOpening)) {
            if (keepsOpening) {
                updated.set(index, entry);
            } else {
                updated.removeIf(other -> hasSameKey(other, subject));
                updated.add(entry);
                updated.sort(SINKS_FIRST);
            }
        }
        return isOpening(change)
                ? new GlobSubscriptionTable(List.copyOf(updated), getVersion() + 1, removalVersion)
                : new GlobSubscriptionTable(List.copyOf(updated), additionVersion, getVersion() + 1);
    }

    /** The last entry of a name decides its webhook or delegate, so only the repetition of that one changes nothing. */
    private boolean isRepeat(int index, GlobSubscription entry, boolean keepsPosition) {
        GlobSubscription previous = subscriptions.get(index);
        return previous.firstMailboxId() != 0
                && previous.opening().equals(entry.opening())
                && Objects.equals(previous.token(), entry.token())
                && (keepsPosition
                        || subscriptions.stream()
                                .skip(index + 1L)
                                .noneMatch(other -> hasSameNameAndKind(other, entry)));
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
    private static boolean isRemovedBy(GlobSubscription subscription, GlobSubscription removal, boolean checksScope) {
        return hasSameNameAndKind(subscription, removal)
                && new Glob(removal.glob()).matchesName(subscription.glob())
                && Ownership.mayAccess(
                        subscription.opening().owner(), removal.opening().owner())
                && (!checksScope
                        || removal.hasInScope(subscription.glob())
                        || subscription
                                .opening()
                                .owner()
                                .equals(removal.opening().owner()));
    }
}
