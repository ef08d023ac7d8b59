package io.postrider.core.shard.cleanup;

import io.postrider.core.log.ShardService;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;
import io.postrider.core.state.Departure;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Role;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Serves the requests of {@code recover --accept-data-loss}. Until its mailboxes have been compared with the directory, a recovered
 * shard is suspended and serves nothing else, because a stale copy would be a second owner.
 */
public final class RecoveryServer {
    private static final long POLL_INTERVAL_MS = 100;
    private static final long DEPARTURE_TIMEOUT_MS = 10_000;

    private final Leadership leadership;
    private final ShardState state;
    /** The wall clock of the last entry before this term. */
    private final long termStartTimeMs;

    private final Reconciler reclaimer;
    private final Reconciler announcer;
    private final Reconciler resolver;

    public RecoveryServer(Leadership leadership) {
        this.leadership = leadership;
        state = leadership.state;
        termStartTimeMs = state.timeMs;
        reclaimer = new Reconciler(leadership, Reconciler.Round.RECLAIM_NAMES);
        announcer = new Reconciler(leadership, Reconciler.Round.ANNOUNCE_LOCATIONS);
        resolver = new Reconciler(leadership, Reconciler.Round.RESOLVE_CONFLICTS);
    }

    public boolean isSuspended() {
        return state.recovery.isSuspended
                || leadership.log.getRecoveryCount() > state.recoveryCount
                || mayFollowRestore();
    }

    /** Call it at the start of a term that is suspended. */
    public void recordLostHistory() {
        leadership.propose(new Command.RecordRecovery(
                leadership.log.getRecoveryCount(),
                Math.max(0, leadership.context.loop().getWallClockMs() - termStartTimeMs)));
        if (mayFollowRestore()) {
            leadership.propose(new Command.RecordRestore(
                    leadership.log.getCopyTimeMs(),
                    leadership.context.loop().getRandom().nextInt()));
        }
    }

    /** A later entry shows that another leader has continued the log, so that this directory is not the last state of a backup. */
    private boolean mayFollowRestore() {
        return leadership.log.getCopyTimeMs() > Math.max(termStartTimeMs, state.recovery.copyTimeMs);
    }

    /** Returns false if {@code request} is not one of a recovery. */
    public boolean tryServeRequest(Request request, Role role, Consumer<Response> responder) {
        Runnable action = switch (request) {
            case DataRequest.QueryMailbox query -> () -> answerQuery(query.mailboxId(), responder);
            case DataRequest.ReclaimNames _ -> () -> reclaimer.reconcileMailboxes(responder);
            case DataRequest.Reconcile reconcile ->
                () -> (reconcile.resolvesConflicts() ? resolver : announcer).reconcileMailboxes(responder);
            case DataRequest.ResumeShard _ -> () -> resumeShard(responder);
            default -> null;
        };
        if (action == null) {
            return false;
        }
        Failure refusal = Refusals.checkRole(
                request, role, request instanceof DataRequest.QueryMailbox ? Role.NODE : Role.OPERATOR);
        if (refusal == null) {
            action.run();
        } else {
            responder.accept(refusal);
        }
        return true;
    }

    public List<String> listProblems() {
        if (isSuspended()) {
            return List.of(ShardService.describeSuspension(state.shardId));
        }
        List<String> names = state.recovery.unnamedMailboxIds.stream()
                .map(state::findMailbox)
                .filter(Objects::nonNull)
                .map(mailbox -> mailbox.name)
                .toList();
        return names.isEmpty()
                ? List.of()
                : List.of("shard " + state.shardId + " has " + names.size()
                        + " mailboxes whose names belong to others, such as '" + names.getFirst()
                        + "': delete those, and repeat 'postrider recover --accept-data-loss'");
    }

    /** A negative answer lets the directory remove the name, so it must come from current state. */
    private void answerQuery(long mailboxId, Consumer<Response> responder) {
        leadership.log.confirmLeadership(() -> responder.accept(new DataResponse.MailboxPresence(
                state.getPresence(mailboxId), state.hasLeft(mailboxId, Long.MIN_VALUE))));
    }

    private void resumeShard(Consumer<Response> responder) {
        if (isSuspended()) {
            // This server ends with the suspension, so the caller must ask its successor.
            leadership.propose(
                    new Command.FinishRecovery(),
                    0,
                    _ -> responder.accept(
                            new Failure(ErrorCode.UNAVAILABLE, "shard " + state.shardId + " is resuming")));
        } else {
            awaitDepartures(
                    List.copyOf(state.departures.keySet()),
                    leadership.getMonotonicMs() + DEPARTURE_TIMEOUT_MS,
                    responder);
        }
    }

    private void awaitDepartures(List<Departure.Key> keys, long deadlineMs, Consumer<Response> responder) {
        if (keys.stream().noneMatch(state.departures::containsKey) || leadership.getMonotonicMs() >= deadlineMs) {
            responder.accept(Response.DONE);
        } else {
            leadership.schedule(POLL_INTERVAL_MS, () -> awaitDepartures(keys, deadlineMs, responder));
        }
    }
}
