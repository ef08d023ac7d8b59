package io.postrider.core.shard.subscription;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.policy.PolicyService;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.rpc.Failure;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks {@code allowSubscribe} before a reader that has not opened all its mailboxes gets its first lease on one of them. */
final class ReaderAdmission {
    private static final int RETRY_DELAY_MS = 1000;
    private static final int VETO_DURATION_MS = 10_000;

    private final Leadership leadership;
    private final String subscription;
    private final Consumer<Mailbox> onDecided;
    private final LongOpenHashSet admittedIds = new LongOpenHashSet();
    private final LongOpenHashSet refusedIds = new LongOpenHashSet();
    private final LongOpenHashSet pendingIds = new LongOpenHashSet();
    private final Long2LongOpenHashMap retryTimesMs = new Long2LongOpenHashMap();
    private final List<Mailbox> unchecked = new ArrayList<>();
    private final DeferredTask checking;

    ReaderAdmission(Leadership leadership, String subscription, Consumer<Mailbox> onDecided) {
        this.leadership = leadership;
        this.subscription = subscription;
        this.onDecided = onDecided;
        retryTimesMs.defaultReturnValue(Long.MIN_VALUE);
        checking = new DeferredTask(leadership, 0, this::checkMailboxes);
    }

    /** Returns false for some time after a check has failed. */
    boolean mayBeAdmitted(Mailbox mailbox) {
        return leadership.getMonotonicMs() >= retryTimesMs.get(mailbox.id);
    }

    /** Returns whether the controllers have allowed {@code mailbox}, and otherwise asks them. */
    boolean requestAdmission(Mailbox mailbox) {
        if (admittedIds.contains(mailbox.id)) {
            return true;
        }
        if (pendingIds.add(mailbox.id)) {
            unchecked.add(mailbox);
            checking.request();
        }
        return false;
    }

    boolean isRefused(Mailbox mailbox) {
        return refusedIds.contains(mailbox.id);
    }

    boolean hasPendingChecks() {
        return !pendingIds.isEmpty();
    }

    void removeMailbox(Mailbox mailbox) {
        admittedIds.remove(mailbox.id);
        refusedIds.remove(mailbox.id);
        retryTimesMs.remove(mailbox.id);
    }

    private void checkMailboxes() {
        List<Mailbox> mailboxes = List.copyOf(unchecked);
        unchecked.clear();
        List<PolicyService.Check> checks = mailboxes.stream()
                .map(mailbox -> PolicyService.Check.createAtNode(
                        "allowSubscribe",
                        mailbox.name,
                        mailbox.controller,
                        leadership.context.node(),
                        Map.of("subscription", subscription)))
                .toList();
        leadership
                .context
                .policy()
                .check(
                        checks,
                        reasons -> leadership.execute(() -> {
                            for (int index = 0; index < mailboxes.size(); index++) {
                                recordDecision(mailboxes.get(index), reasons.get(index));
                            }
                        }));
    }

    private void recordDecision(Mailbox mailbox, @Nullable Failure reason) {
        pendingIds.remove(mailbox.id);
        removeMailbox(mailbox);
        if (leadership.state.findMailbox(mailbox.id) != mailbox) {
            return;
        }
        if (reason == null) {
            admittedIds.add(mailbox.id);
        } else if (reason.code().isRetryable()) {
            retryTimesMs.put(mailbox.id, leadership.getMonotonicMs() + RETRY_DELAY_MS);
        } else {
            refusedIds.add(mailbox.id);
            retryTimesMs.put(mailbox.id, leadership.getMonotonicMs() + VETO_DURATION_MS);
        }
        onDecided.accept(mailbox);
    }
}
