package io.postrider.core.shard.outbox.state;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The dependencies between the entries of an outbox, from which it is derived.
 *
 * <p>A control effect is ordered with the effects of its group, and with those on its target. The deletion of the outbox's own
 * mailbox is ordered with all effects, because it may discard them.
 */
public final class EffectOrder {
    private final String mailboxName;
    private final Map<String, Scope> scopesByGroup = new HashMap<>();
    private final Map<String, Scope> scopesByTarget = new HashMap<>();
    private final Scope mailboxScope = new Scope();
    private long controlCount;

    private record Barrier(OutboxEntry control, long controlIndex, long precedingSendCount) {}

    /** Effects in which no send passes a control effect, so a count tells whether the preceding sends are complete. */
    private static final class Scope {
        final ArrayDeque<Barrier> barriers = new ArrayDeque<>(1);
        final NavigableMap<Long, OutboxEntry> lastControlsBySendIndex = new TreeMap<>();
        long sendCount;
        long completedSendCount;

        void addEntry(OutboxEntry entry, long controlIndex) {
            if (entry.isSend()) {
                sendCount++;
            } else {
                barriers.add(new Barrier(entry, controlIndex, sendCount));
                lastControlsBySendIndex.put(entry.sendIndex(), entry);
            }
        }

        /** Returns null if the scope is now empty. */
        @Nullable
        Scope removeEntry(OutboxEntry entry) {
            if (entry.isSend()) {
                completedSendCount++;
            } else {
                barriers.removeFirst();
                if (barriers.isEmpty() || barriers.getFirst().control.sendIndex() != entry.sendIndex()) {
                    lastControlsBySendIndex.remove(entry.sendIndex());
                }
            }
            return barriers.isEmpty() && completedSendCount == sendCount ? null : this;
        }

        boolean blocksControl(long controlIndex) {
            Barrier first = barriers.peekFirst();
            return first != null
                    && (first.controlIndex < controlIndex
                            || (first.controlIndex == controlIndex && completedSendCount < first.precedingSendCount));
        }
    }

    public EffectOrder(String mailboxName) {
        this.mailboxName = mailboxName;
    }

    /** Entries that depend on each other must be added in the order of their commits. */
    public void addEntry(OutboxEntry entry) {
        controlCount += entry.isSend() ? 0 : 1;
        scopesByGroup.computeIfAbsent(entry.group(), _ -> new Scope()).addEntry(entry, controlCount);
        scopesByTarget
                .computeIfAbsent(entry.getTarget().mailbox(), _ -> new Scope())
                .addEntry(entry, controlCount);
        if (entry.isSend() || isOwnDeletion(entry)) {
            mailboxScope.addEntry(entry, controlCount);
        }
    }

    public void removeEntry(OutboxEntry entry) {
        scopesByGroup.computeIfPresent(entry.group(), (_, scope) -> scope.removeEntry(entry));
        scopesByTarget.computeIfPresent(entry.getTarget().mailbox(), (_, scope) -> scope.removeEntry(entry));
        if (entry.isSend() || isOwnDeletion(entry)) {
            mailboxScope.removeEntry(entry);
        }
    }

    /** Returns the last control effect of some scope for which {@code send} must wait, so a send waits at most three times. */
    public @Nullable OutboxEntry findBlockingControl(OutboxEntry send) {
        for (Scope scope : getScopes(send)) {
            Map.Entry<Long, OutboxEntry> preceding = scope.lastControlsBySendIndex.floorEntry(send.sendIndex());
            if (preceding != null) {
                return preceding.getValue();
            }
        }
        return null;
    }

    public boolean isControlReleased(OutboxEntry control) {
        Barrier first = Objects.requireNonNull(scopesByGroup.get(control.group()))
                .barriers
                .getFirst();
        return first.control == control && isReleased(first);
    }

    /** Returns the earliest control effect that matches {@code filter} and may start before the earlier ones of other groups. */
    public @Nullable OutboxEntry findIndependentControl(Predicate<OutboxEntry> filter) {
        return scopesByGroup.values().stream()
                .flatMap(scope -> scope.barriers.stream().limit(1))
                .filter(barrier ->
                        filter.test(barrier.control) && !isOwnDeletion(barrier.control) && isReleased(barrier))
                .min(Comparator.comparingLong(Barrier::controlIndex))
                .map(Barrier::control)
                .orElse(null);
    }

    private boolean isReleased(Barrier barrier) {
        for (Scope scope : getScopes(barrier.control)) {
            if (scope.blocksControl(barrier.controlIndex)) {
                return false;
            }
        }
        return true;
    }

    private Scope[] getScopes(OutboxEntry entry) {
        return new Scope[] {
            Objects.requireNonNull(scopesByTarget.get(entry.getTarget().mailbox())),
            Objects.requireNonNull(scopesByGroup.get(entry.group())),
            mailboxScope
        };
    }

    private boolean isOwnDeletion(OutboxEntry entry) {
        return entry.isDeletionOf(mailboxName);
    }
}
