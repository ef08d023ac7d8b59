package io.postrider.core.shard.move;

import io.postrider.core.handler.CodePreparation;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.WarmUpTask;
import io.postrider.core.policy.PolicyService;
import io.postrider.core.shard.move.state.Reservation;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.warmup.WarmUp;
import io.postrider.core.state.Command;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DirectoryRequest.NamedLocation;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.routing.ClusterAccess;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The destination's side of a move: grants reservations, logs chunks, and asks sources about old reservations. */
public final class ArrivalServer {
    /** The most mailboxes to which the destination connects before a reservation. */
    static final int MAX_DESTINATIONS = 16;

    private static final long AUDIT_INTERVAL_MS = 3000;
    /** By then, a source has usually logged the abort that follows a refusal. */
    private static final long ABORT_DELAY_MS = 300;

    /** Replicas poll their free space and report their heaps, so a move that starts just after space was freed waits for their next reports. */
    private static final long SPACE_CHECK_DELAY_MS = 1000;
    /** A reservation needs no confirmation if this many leaders of a node's replicas could grant as much at once. */
    private static final int CONCURRENT_LEADER_COUNT = 8;

    private final Leadership leadership;
    private final MoveDriver moves;
    private final DeferredTask audit;
    private final DeferredTask abortAudit;
    private final Set<Long> queriedReservationIds = new HashSet<>();
    private long highestAuditedId;
    /** The heap of the admitted reservations that have not applied yet. */
    private long pendingHeapBytes;

    public ArrivalServer(Leadership leadership, MoveDriver moves) {
        this.leadership = leadership;
        this.moves = moves;
        audit = new DeferredTask(leadership, AUDIT_INTERVAL_MS, this::auditReservations);
        abortAudit = new DeferredTask(leadership, ABORT_DELAY_MS, this::auditReservations);
        audit.request();
    }

    public void onReserve(DataRequest.Reserve request, Consumer<Response> responder) {
        if (leadership.log.isDiskFull()) {
            leadership.schedule(SPACE_CHECK_DELAY_MS, () -> checkReservation(request, responder));
        } else {
            moves.background.submitStep(() -> checkReservation(request, responder));
        }
    }

    private void checkReservation(DataRequest.Reserve request, Consumer<Response> responder) {
        if (refuseIfDiskFull(responder)) {
            return;
        }
        NodeInfo node = leadership.context.node();
        Supplier<Map<String, Object>> argument = () -> new TreeMap<>(Map.of(
                "mailbox",
                request.name(),
                "from",
                PolicyService.describeLocation(request.sourceNode()),
                "to",
                PolicyService.describeLocation(node),
                "target",
                PolicyService.describeLocation(node)));
        List<PolicyService.Check> checks = List.of(
                new PolicyService.Check("allowMove", request.sourceNode().site(), request.controller(), argument),
                new PolicyService.Check("allowArrival", node.site(), request.controller(), argument));
        leadership.context.policy().check(checks, reasons -> {
            Failure refusal = reasons.getFirst() != null ? reasons.getFirst() : reasons.getLast();
            if (HandlerEngine.WORKER_UNAVAILABLE.equals(refusal)) {
                onPrepared(request, refusal, responder);
            } else if (refusal != null) {
                responder.accept(new Failure(
                        ErrorCode.VETOED,
                        "a controller refused the move of '" + request.name() + "': " + refusal.message()));
            } else {
                CodePreparation.prepareAcceptedGroups(
                        leadership.context.engine(), leadership.defineGroups(request.groups()), failure -> {
                            if (!leadership.hasEnded()) {
                                onPrepared(request, failure, responder);
                            }
                        });
            }
        });
    }

    public void onRestoreReservation(DataRequest.RestoreReservation request, Consumer<Response> responder) {
        leadership.propose(new Command.RestoreReservation(request), 0, response -> {
            audit.request();
            responder.accept(response);
        });
    }

    public void onChunk(DataRequest.CopyChunk chunk, Consumer<Response> responder) {
        if (chunk.last()) {
            leadership.propose(new Command.ApplyChunk(chunk), chunk.parts().length(), response -> {
                moves.heldAppends.releaseBatches(chunk.mailboxId());
                responder.accept(response);
            });
        } else if (chunk.mayUseReserve() || !refuseIfOutOfSpace(chunk, responder)) {
            leadership.propose(new Command.ApplyChunk(chunk), chunk.parts().length(), responder);
        }
    }

    private void onPrepared(DataRequest.Reserve request, @Nullable Failure failure, Consumer<Response> responder) {
        if (HandlerEngine.WORKER_UNAVAILABLE.equals(failure)) {
            responder.accept(new Failure(
                    ErrorCode.MOVE_ABORTED,
                    "'" + request.name() + "' cannot move to "
                            + leadership.context.node().getName() + ": " + HandlerEngine.WORKER_UNAVAILABLE.message()));
        } else if (failure != null) {
            responder.accept(failure);
        } else if (checkHeap(request) == null) {
            admitReservation(request, responder);
        } else {
            leadership.schedule(SPACE_CHECK_DELAY_MS, () -> {
                Failure shortage = checkHeap(request);
                if (shortage == null) {
                    admitReservation(request, responder);
                } else {
                    responder.accept(shortage);
                }
            });
        }
    }

    private @Nullable Failure checkHeap(DataRequest.Reserve request) {
        return leadership.state.reservations.containsKey(request.mailboxId())
                ? checkReservationGrowth(request.mailboxId(), request.heapBytes())
                : leadership.heap.checkArrival(request.heapBytes(), pendingHeapBytes);
    }

    private @Nullable Failure checkReservationGrowth(long mailboxId, long heapBytes) {
        Reservation reservation = leadership.state.reservations.get(mailboxId);
        long reservedBytes = reservation == null ? 0 : reservation.header().heapBytes();
        return leadership.heap.checkReservationGrowth(Math.max(0, heapBytes - reservedBytes));
    }

    private void admitReservation(DataRequest.Reserve request, Consumer<Response> sender) {
        pendingHeapBytes += request.heapBytes();
        Consumer<Response> responder =
                leadership.heap.checkReservationGrowth(CONCURRENT_LEADER_COUNT * pendingHeapBytes) == null
                        ? sender
                        : response -> confirmReservation(response, sender);
        if (request.isUrgent()) {
            reserve(request, responder);
            warmUp(request, () -> {});
        } else {
            warmUp(request, () -> reserve(request, responder));
        }
    }

    /** Waits until the accounts show what other leaders have reserved meanwhile. The source's abort then ends a refused reservation. */
    private void confirmReservation(Response response, Consumer<Response> responder) {
        leadership.schedule(SPACE_CHECK_DELAY_MS, () -> {
            Failure shortage = leadership.heap.checkReservationGrowth(0);
            if (shortage != null && response instanceof DataResponse.Reserved reserved) {
                highestAuditedId = Math.max(highestAuditedId, reserved.reservationId());
                abortAudit.request();
                responder.accept(shortage);
            } else {
                responder.accept(response);
            }
        });
    }

    private void warmUp(DataRequest.Reserve request, Runnable onDone) {
        boolean isBusy = !request.samples().isEmpty();
        ClusterAccess cluster = leadership.context.cluster();
        List<String> destinations = new ArrayList<>();
        for (NamedLocation destination : request.destinations()) {
            boolean isReady = cluster.prepareRoute(destination.name(), destination.location());
            if (!isReady && (isBusy || !cluster.isConnectedTo(destination.name()))) {
                destinations.add(destination.name());
            }
        }
        if (!isBusy && destinations.isEmpty()) {
            onDone.run();
            return;
        }
        List<GroupDefinition> definitions = leadership.defineGroups(request.groups());
        var _ = leadership.track(complete -> WarmUp.start(
                leadership.context,
                destinations,
                isBusy ? onLoaded -> moves.scheduler.loadCode(definitions, onLoaded) : Runnable::run,
                request.samples().stream()
                        .map(sample -> new WarmUpTask(request.name(), definitions.get(sample.groupIndex()), sample))
                        .toList(),
                () -> complete.accept(onDone)));
    }

    private void reserve(DataRequest.Reserve request, Consumer<Response> responder) {
        leadership.rates.recordSourceCost(request.mailboxId(), request.costPercent());
        leadership.propose(
                new Command.ReserveMailbox(
                        request.mailboxId(),
                        request.moveId(),
                        request.name(),
                        request.sourceShardId(),
                        request.heapBytes()),
                0,
                response -> {
                    pendingHeapBytes -= request.heapBytes();
                    audit.request();
                    responder.accept(response);
                });
    }

    private boolean refuseIfOutOfSpace(DataRequest.CopyChunk chunk, Consumer<Response> responder) {
        boolean fitsInReserve = chunk.hasDeparted() && !leadership.log.isReserveLow();
        // A departed mailbox cannot shrink or return, so a refusal for lack of heap might never end.
        return (!fitsInReserve && refuseIfDiskFull(responder))
                || (!chunk.hasDeparted() && refuseIfHeapFull(chunk, responder));
    }

    private boolean refuseIfHeapFull(DataRequest.CopyChunk chunk, Consumer<Response> responder) {
        Failure shortage = checkReservationGrowth(chunk.mailboxId(), chunk.heapBytes());
        if (shortage != null) {
            responder.accept(shortage);
        }
        return shortage != null;
    }

    private boolean refuseIfDiskFull(Consumer<Response> responder) {
        boolean isFull = leadership.log.isDiskFull();
        if (isFull) {
            responder.accept(new Failure(
                    ErrorCode.DISK_FULL, "the disk of destination shard " + leadership.context.shardId() + " is full"));
        }
        return isFull;
    }

    /** Only the source's committed state can end a reservation. A timeout cannot, since the mailbox may have departed. */
    private void auditReservations() {
        long previousHighestId = highestAuditedId;
        for (Reservation reservation : leadership.state.reservations.values()) {
            Reservation.Header header = reservation.header();
            long mailboxId = reservation.mailbox().id;
            highestAuditedId = Math.max(highestAuditedId, header.id());
            if (header.id() <= previousHighestId && queriedReservationIds.add(header.id())) {
                leadership.callShard(
                        header.sourceShardId(),
                        new DataRequest.QueryMove(mailboxId, header.moveId(), header.id()),
                        response -> {
                            queriedReservationIds.remove(header.id());
                            if (response instanceof DataResponse.MoveState move && !move.active()) {
                                leadership.propose(new Command.CancelReservation(mailboxId, header.id()));
                            }
                        });
            }
            audit.request();
        }
    }
}
