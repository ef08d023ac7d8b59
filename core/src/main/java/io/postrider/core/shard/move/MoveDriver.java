package io.postrider.core.shard.move;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.group.HandlerScheduler;
import io.postrider.core.shard.lifecycle.CleanupDriver;
import io.postrider.core.shard.move.state.Departure;
import io.postrider.core.shard.outbox.OutboxDriver;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.MessageRun;
import io.postrider.protocol.rpc.Response;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one {@link OutgoingMove} running for each move that the source's state shows as unfinished. */
public final class MoveDriver {
    private static final Logger LOGGER = LoggerFactory.getLogger(MoveDriver.class);
    private static final int SLOW_MOVE_MS = 100;

    /** Keeps a bulk move from filling the log. */
    private static final int LOG_INTERVAL_MS = 200;

    /** Mailboxes whose senders are refused until the copy has caught up. */
    public final Set<Long> throttledMailboxIds = new HashSet<>();

    final HandlerScheduler scheduler;
    final OutboxDriver outboxes;
    final MoveAdmission admission;
    final BackgroundQueue background;
    final EarlyThrottle earlyThrottle;
    public final HeldAppendQueue heldAppends;

    private final Leadership leadership;
    private final CleanupDriver cleanup;
    private final Long2ObjectLinkedOpenHashMap<OutgoingMove> servedMoves = new Long2ObjectLinkedOpenHashMap<>();
    private final Set<OutgoingMove> departedMoves = new LinkedHashSet<>();
    private final Map<Integer, MoveLink> linksByShardId = new HashMap<>();
    private long nextLogMs = Long.MIN_VALUE;

    public MoveDriver(Leadership leadership, HandlerScheduler scheduler, OutboxDriver outboxes, CleanupDriver cleanup) {
        this.leadership = leadership;
        this.scheduler = scheduler;
        this.outboxes = outboxes;
        this.cleanup = cleanup;
        admission = new MoveAdmission(leadership);
        background = new BackgroundQueue(leadership);
        earlyThrottle = new EarlyThrottle(leadership, this);
        heldAppends = new HeldAppendQueue(leadership);
    }

    /** Returns whether new messages must wait, because the mailbox is about to depart or arrive. */
    public boolean isHeld(long mailboxId) {
        OutgoingMove move = servedMoves.get(mailboxId);
        return move != null
                ? move.holdsMessages()
                : !leadership.state.reservations.isEmpty() && leadership.state.reservations.containsKey(mailboxId);
    }

    MoveLink getLink(int destinationShardId) {
        return linksByShardId.computeIfAbsent(destinationShardId, id -> new MoveLink(leadership, background, id));
    }

    public boolean hasMoves() {
        return !servedMoves.isEmpty() || !leadership.state.reservations.isEmpty();
    }

    public @Nullable OutgoingMove findMove(Mailbox mailbox) {
        return servedMoves.get(mailbox.id);
    }

    /** Returns the started moves of the mailboxes that have a run in {@code runs}, with the size of those runs. */
    public Map<OutgoingMove, Integer> findMoves(Slice runs) {
        if (servedMoves.isEmpty()) {
            return Map.of();
        }
        Map<OutgoingMove, Integer> bytesByMove = new LinkedHashMap<>();
        int end = runs.offset() + runs.length();
        for (int position = runs.offset(); position < end; ) {
            int runEnd = MessageRun.findEnd(runs.array(), position);
            OutgoingMove move = servedMoves.get(LittleEndian.getLong(runs.array(), position + MessageRun.MAILBOX_ID));
            if (move != null && !move.isQueued()) {
                bytesByMove.merge(move, runEnd - position, Integer::sum);
            }
            position = runEnd;
        }
        return bytesByMove;
    }

    public List<OutgoingMove> listMoves() {
        List<OutgoingMove> moves = new ArrayList<>(departedMoves);
        moves.addAll(servedMoves.values());
        return moves;
    }

    /** Precedes the log entry that starts a move of {@code mailbox} to another shard. */
    public void onMoveProposed(Mailbox mailbox) {
        if (mailbox.moves.isEmpty() && OutgoingMove.wouldEvacuate(leadership, this, mailbox)) {
            earlyThrottle.throttleIfDelaying(mailbox);
        }
    }

    /** Returns the shards to which the mailboxes of {@code runs} are moving, unless no sender is throttled. */
    public List<Integer> listThrottledDestinations(Slice runs) {
        return throttledMailboxIds.isEmpty()
                ? List.of()
                : findMoves(runs).keySet().stream()
                        .map(move -> move.destinationShardId)
                        .distinct()
                        .toList();
    }

    public void onMailboxChanged(Mailbox mailbox) {
        OutgoingMove move = servedMoves.get(mailbox.id);
        if (move != null && mailbox.isMoving(move.moveId)) {
            move.advance();
        } else if (move != null || !mailbox.moves.isEmpty()) {
            if (move != null) {
                onMailboxRemoved(mailbox);
            }
            if (!mailbox.moves.isEmpty()) {
                OutgoingMove next = new OutgoingMove(leadership, this, mailbox);
                servedMoves.put(mailbox.id, next);
                next.requestAdmission();
            }
        }
    }

    public void onMailboxRemoved(Mailbox mailbox) {
        OutgoingMove move = servedMoves.remove(mailbox.id);
        if (move != null) {
            move.cancel();
        }
        throttledMailboxIds.remove(mailbox.id);
        heldAppends.releaseBatches(mailbox.id);
    }

    public void onDeparted(Departure departure) {
        OutgoingMove move = servedMoves.get(departure.mailbox().id);
        if (move != null && move.mailbox == departure.mailbox()) {
            servedMoves.remove(departure.mailbox().id);
        } else {
            move = new OutgoingMove(leadership, this, departure.mailbox());
        }
        departedMoves.add(move);
        move.deliver(departure);
    }

    void onArrived(OutgoingMove move, Departure departure) {
        departedMoves.remove(move);
        leadership.counters.completedMoves++;
        logMove(move);
        cleanup.releaseDeparture(departure, () -> onDeparted(departure));
    }

    private void logMove(OutgoingMove move) {
        if (leadership.context.settings().placement().logsMoves()
                && (move.isBusy || move.steps.getTotalMs() >= SLOW_MOVE_MS)
                && leadership.getMonotonicMs() >= nextLogMs) {
            nextLogMs = leadership.getMonotonicMs() + LOG_INTERVAL_MS;
            LOGGER.info(
                    "Shard {}: moved '{}' to shard {} in {} ms: {}",
                    leadership.state.shardId,
                    move.mailbox.name,
                    move.destinationShardId,
                    move.steps.getTotalMs(),
                    move.steps.formatDurations());
        }
    }

    /** A negative answer cancels the reservation, so it must come from state that is known to be current. */
    public void onQuery(DataRequest.QueryMove query, Consumer<Response> responder) {
        leadership.log.confirmLeadership(() -> {
            Mailbox mailbox = leadership.state.findMailbox(query.mailboxId());
            Departure departure = leadership.state.departures.get(new Departure.Key(query.mailboxId(), query.moveId()));
            responder.accept(new DataResponse.MoveState((mailbox != null && mailbox.isMoving(query.moveId()))
                    || (departure != null && departure.reservationId() == query.reservationId())));
        });
    }
}
