package io.postrider.core.shard.placement;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Starts the moves that a leader has decided on, a few at a time, because its machine may have little time for them. */
final class RelocationQueue {
    private static final int MAX_STARTED_COUNT = 32;
    private static final int CHECK_INTERVAL_MS = 50;

    private final Leadership leadership;
    private final ArrayDeque<Command.Relocate> waiting = new ArrayDeque<>();
    private final List<Mailbox> started = new ArrayList<>();

    /** Mailboxes whose move a controller or the destination has refused, and which must not keep others from moving. */
    private final LongOpenHashSet refusedIds = new LongOpenHashSet();

    private int unappliedCount;
    private int maxCountPerCheck;
    /** The moves that were refused since one last succeeded. */
    private int refusedSeriesCount;

    RelocationQueue(Leadership leadership) {
        this.leadership = leadership;
    }

    boolean isEmpty() {
        return waiting.isEmpty() && started.isEmpty();
    }

    boolean canRelocate(Mailbox mailbox) {
        return mailbox.canRelocate() && !refusedIds.contains(mailbox.id);
    }

    void clearRefusals() {
        refusedIds.clear();
    }

    /** Requires an empty queue. Starts at most {@code maxRate} moves per second. */
    void startRelocations(List<Command.Relocate> relocations, int maxRate) {
        maxCountPerCheck = Math.ceilDiv(maxRate, 1000 / CHECK_INTERVAL_MS);
        refusedSeriesCount = 0;
        waiting.addAll(relocations);
        advanceRelocations();
    }

    private void advanceRelocations() {
        if (unappliedCount == 0) {
            removeFinishedMoves();
        }
        int maxCount = Math.min(MAX_STARTED_COUNT, started.size() + maxCountPerCheck);
        while (started.size() < maxCount && !waiting.isEmpty()) {
            Command.Relocate relocation = waiting.removeFirst();
            Mailbox mailbox = leadership.state.findMailbox(relocation.mailboxId());
            if (mailbox != null) {
                started.add(mailbox);
                unappliedCount++;
                leadership.propose(relocation, 0, _ -> unappliedCount--);
            }
        }
        if (!isEmpty()) {
            leadership.schedule(CHECK_INTERVAL_MS, this::advanceRelocations);
        }
    }

    private void removeFinishedMoves() {
        if (started.removeIf(mailbox -> leadership.state.findMailbox(mailbox.id) != mailbox)) {
            refusedSeriesCount = 0;
        }
        List<Mailbox> refused =
                started.stream().filter(mailbox -> mailbox.moves.isEmpty()).toList();
        refused.forEach(mailbox -> refusedIds.add(mailbox.id));
        started.removeAll(refused);
        refusedSeriesCount += refused.size();
        if (refusedSeriesCount > MAX_STARTED_COUNT / 2) {
            // The destination is probably full or down.
            waiting.clear();
        }
    }
}
