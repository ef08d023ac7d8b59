package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Group;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.runtime.BackgroundWindow;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Limits the unapplied ticks, so that a mass expiration is background work. Its runs, commits and sends then enter the queues that
 * they share with messages at the pace of the log. Failed attempts count too: in overload every timer is overdue, and the queries for
 * them would take the time that the delayed messages need. The groups of different code take turns. See journal/design/fair-queue.md.
 */
final class TickWindow {
    private final Leadership leadership;
    private final Consumer<Group> examiner;
    private final BackgroundWindow window;
    private final ArrayDeque<PendingTick> pendingTicks = new ArrayDeque<>();
    private final SequencedMap<String, SequencedSet<Group>> waitingGroupsByCodeHash = new LinkedHashMap<>();

    private record PendingTick(long entryCount, BackgroundWindow.Permit permit) {}

    /** {@code examiner} gets each waiting group when the window has space for its tick. */
    TickWindow(Leadership leadership, Consumer<Group> examiner) {
        this.leadership = leadership;
        this.examiner = examiner;
        window = BackgroundWindow.withMinLimit(
                leadership.context.loop(),
                leadership.context.settings().fairness().minWindowCount());
    }

    boolean hasSpace() {
        return window.hasSpace();
    }

    void addWaitingGroup(Group group) {
        waitingGroupsByCodeHash
                .computeIfAbsent(group.definition.codeHash(), _ -> new LinkedHashSet<>())
                .add(group);
    }

    /** Records the command that was proposed last. */
    void recordTick() {
        acquirePermit(leadership.entries.getStartedEntryCount());
    }

    /** Records that an overdue group could not get its tick. A buffered entry may have only deferred commands, and so never apply. */
    void recordFailedAttempt() {
        if (leadership.entries.getProposedEntryCount() > leadership.entries.getAppliedEntryCount()) {
            acquirePermit(leadership.entries.getProposedEntryCount());
        }
    }

    private void acquirePermit(long entryCount) {
        pendingTicks.add(new PendingTick(entryCount, window.acquirePermit(1)));
    }

    void onEntryApplied() {
        while (!pendingTicks.isEmpty()
                && pendingTicks.getFirst().entryCount() <= leadership.entries.getAppliedEntryCount()) {
            pendingTicks.removeFirst().permit().complete();
            // The window grows only while it is in use.
            examineWaitingGroups();
        }
    }

    private void examineWaitingGroups() {
        while (!waitingGroupsByCodeHash.isEmpty() && window.hasSpace()) {
            Map.Entry<String, SequencedSet<Group>> entry = waitingGroupsByCodeHash.pollFirstEntry();
            Group group = entry.getValue().removeFirst();
            if (!entry.getValue().isEmpty()) {
                waitingGroupsByCodeHash.put(entry.getKey(), entry.getValue());
            }
            if (!group.removed) {
                examiner.accept(group);
            }
        }
    }
}
