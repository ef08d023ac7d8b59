package io.postrider.core.shard.recovery;

import io.postrider.core.log.ShardService;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.move.state.Departure;
import io.postrider.core.shard.recovery.state.SuspendedCopy;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    /** A run may wait for a shard that a later request excludes, so only equal requests share one. */
    private final Map<Request, Reconciler> reconcilersByRequest = new HashMap<>();

    public RecoveryServer(Leadership leadership) {
        this.leadership = leadership;
        state = leadership.state;
        termStartTimeMs = state.timeMs;
        if (!isSuspended() && !listSuspendedCopies(false).isEmpty()) {
            // The catalog starts this round too, but it may have missed the recovery.
            runRound(new DataRequest.CompareCopies(state.shardId), Reconciler.Round.COMPARE_COPIES, List.of(), _ -> {});
        }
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
        long copyTimeMs = leadership.log.getCopyTimeMs();
        return copyTimeMs > Math.max(termStartTimeMs, state.recovery.copyTimeMs)
                // The clock that dated the last entry may be ahead of this machine's.
                || (leadership.log.isNewCopy()
                        && leadership.log.isFirstTermSinceStart()
                        && copyTimeMs != state.recovery.copyTimeMs);
    }

    /** Returns false if {@code request} is not one of a recovery. */
    public boolean tryServeRequest(Request request, Role role, Consumer<Response> responder) {
        Runnable action = switch (request) {
            case DataRequest.QueryMailbox query -> () -> answerQuery(query, responder);
            case DataRequest.ReclaimNames reclaim ->
                () -> runRound(request, Reconciler.Round.RECLAIM_NAMES, reclaim.leaderlessIds(), responder);
            case DataRequest.Reconcile reconcile ->
                () -> runRound(
                        request,
                        reconcile.resolvesConflicts()
                                ? Reconciler.Round.RESOLVE_CONFLICTS
                                : Reconciler.Round.ANNOUNCE_LOCATIONS,
                        reconcile.leaderlessIds(),
                        responder);
            case DataRequest.CompareCopies _ ->
                () -> runRound(request, Reconciler.Round.COMPARE_COPIES, List.of(), responder);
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
        List<String> problems = new ArrayList<>();
        addProblem(
                problems,
                state.recovery.unnamedMailboxIds.stream()
                        .map(state::findMailbox)
                        .filter(Objects::nonNull)
                        .toList(),
                "mailboxes whose names belong to others",
                "delete those, and repeat");
        addProblem(
                problems,
                listSuspendedCopies(false),
                "suspended copies of mailboxes that a forced recovery could not compare",
                "start the missing shards, and repeat");
        addProblem(
                problems,
                listSuspendedCopies(true),
                "suspended second copies of mailboxes with messages that the first may lack",
                "to get them, read and delete the first, and repeat");
        return problems;
    }

    private List<Mailbox> listSuspendedCopies(boolean hasNewMessages) {
        return state.recovery.suspendedCopies.values().stream()
                .filter(copy -> copy.hasNewMessages() == hasNewMessages)
                .map(SuspendedCopy::mailbox)
                .toList();
    }

    private void addProblem(List<String> problems, List<Mailbox> mailboxes, String description, String remedy) {
        if (!mailboxes.isEmpty()) {
            problems.add("shard " + state.shardId + " has " + mailboxes.size() + " " + description + ", such as '"
                    + mailboxes.getFirst().name + "': " + remedy + " 'postrider recover --accept-data-loss'");
        }
    }

    private void runRound(
            Request request, Reconciler.Round round, List<Integer> leaderlessIds, Consumer<Response> responder) {
        reconcilersByRequest
                .computeIfAbsent(request, _ -> new Reconciler(leadership, round, leaderlessIds))
                .reconcileMailboxes(responder);
    }

    /** A negative answer lets the directory remove the name, so it must come from current state. */
    private void answerQuery(DataRequest.QueryMailbox query, Consumer<Response> responder) {
        long mailboxId = query.mailboxId();
        leadership.log.confirmLeadership(() -> responder.accept(new DataResponse.MailboxPresence(
                state.getPresence(mailboxId), state.hasLeft(mailboxId, Long.MIN_VALUE), lacksMessage(query))));
    }

    private boolean lacksMessage(DataRequest.QueryMailbox query) {
        Mailbox copy = state.findCopy(query.mailboxId());
        if (copy == null) {
            Map.Entry<Departure.Key, Departure> last =
                    state.departures.floorEntry(new Departure.Key(query.mailboxId(), Long.MAX_VALUE));
            copy = last != null && last.getKey().mailboxId() == query.mailboxId()
                    ? last.getValue().mailbox()
                    : null;
        }
        return copy != null && query.messageEndOffset() > 0 && !copy.hasAcceptedEvent(query.messageEndOffset() - 1);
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
