package io.postrider.core.shard;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.MailboxSizes;
import io.postrider.core.shard.group.HandlerScheduler;
import io.postrider.core.shard.group.MessagePredictor;
import io.postrider.core.shard.history.ClockRecorder;
import io.postrider.core.shard.history.HistoryServer;
import io.postrider.core.shard.inbox.AppendServer;
import io.postrider.core.shard.lifecycle.CleanupDriver;
import io.postrider.core.shard.lifecycle.SweepDriver;
import io.postrider.core.shard.move.ArrivalServer;
import io.postrider.core.shard.move.MoveDriver;
import io.postrider.core.shard.move.state.Departure;
import io.postrider.core.shard.move.state.Reservation;
import io.postrider.core.shard.operation.OperationEvaluator;
import io.postrider.core.shard.operation.OperationServer;
import io.postrider.core.shard.outbox.OutboxDriver;
import io.postrider.core.shard.outbox.state.ChannelClosure;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.shard.placement.LoadBalancer;
import io.postrider.core.shard.replay.ReplayDriver;
import io.postrider.core.shard.report.GainScan;
import io.postrider.core.shard.report.ShardReporter;
import io.postrider.core.shard.subscription.SubscriptionServer;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.TimerDriver;
import io.postrider.core.state.Command;
import io.postrider.core.state.ShardListener;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.runtime.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects the leader's services to requests and to applied commands. A new leader resumes all work from the state. */
final class ShardLeader implements ShardListener {
    final LoadBalancer balancer;

    private final Leadership leadership;
    private final HandlerScheduler scheduler;
    private final MessagePredictor predictor;
    private final TimerDriver timers;
    private final OutboxDriver outboxes;
    private final MoveDriver moves;
    private final ArrivalServer arrivals;
    private final CleanupDriver cleanup;
    private final SweepDriver sweeps;
    private final AppendServer appends;
    private final OperationServer operations;
    private final SubscriptionServer subscriptions;
    private final ShardReporter reporter;
    private final HistoryServer history;
    private final ReplayDriver replays;
    private final ClockRecorder clockRecorder;

    /** Null once {@code TakeOwnership} has applied. */
    private @Nullable List<Runnable> earlyOperations = new ArrayList<>();

    /** {@code isRestarted} means that this replica has not led since it started. */
    ShardLeader(Leadership leadership, boolean isRestarted, boolean mayFollowRestore) {
        this.leadership = leadership;
        // After a restart, TakeOwnership changes the departed copies too, so their transfer must follow it.
        List<Departure> inherited = List.copyOf(leadership.state.departures.values());
        leadership.propose(
                new Command.TakeOwnership(
                        leadership.context.node(), leadership.context.getLimits(), isRestarted, mayFollowRestore),
                0,
                _ -> leadership.execute(() -> onOwnershipTaken(mayFollowRestore ? inherited : List.of())));

        outboxes = new OutboxDriver(leadership);
        timers = new TimerDriver(leadership);
        scheduler = new HandlerScheduler(leadership, outboxes, timers);

        predictor = new MessagePredictor(leadership, scheduler);
        leadership.entries.setPredictor(predictor);
        cleanup = new CleanupDriver(leadership);
        sweeps = new SweepDriver(leadership);
        moves = new MoveDriver(leadership, scheduler, outboxes, cleanup);
        balancer = new LoadBalancer(leadership);
        arrivals = new ArrivalServer(leadership, moves);
        subscriptions = new SubscriptionServer(leadership);
        reporter = new ShardReporter(leadership, moves, scheduler, subscriptions);
        appends = new AppendServer(leadership, scheduler, moves, reporter);
        history = new HistoryServer(leadership, this::wakeOperations);
        replays = new ReplayDriver(leadership, scheduler, history);
        clockRecorder = new ClockRecorder(leadership);
        operations = new OperationServer(
                leadership, timers.stages, moves, new OperationEvaluator(leadership, scheduler, moves, history));

        ShardState state = leadership.state;
        state.getMailboxes().forEach(this::onMailboxAdded);
        inherited.forEach(mayFollowRestore ? reporter::onDeparted : this::onDeparted);
        state.deletions.values().forEach(this::onDeleted);
        state.closures.forEach(this::onClosureQueued);
    }

    void close() {
        leadership.endTerm();
        for (Mailbox mailbox : leadership.state.getMailboxes()) {
            mailbox.scheduled = false;
            mailbox.watched = false;
            mailbox.clearPromises();
            mailbox.changeTracker = null;
            mailbox.discardPredictions();
            for (Group group : mailbox.groups) {
                group.clearExecution();
            }
            leadership.growth.onMailboxRemoved(mailbox);
            outboxes.onMailboxRemoved(mailbox);
        }
        scheduler.close();
        history.close();
        replays.close();
    }

    private void wakeOperations(long mailboxId) {
        operations.wakeItems(mailboxId);
    }

    /** Delays an operation until the failover events exist, so that a wait covers their handlers. */
    private void runAsOwner(Runnable operation) {
        if (earlyOperations == null) {
            operation.run();
        } else {
            earlyOperations.add(operation);
        }
    }

    private void onOwnershipTaken(List<Departure> delayedDepartures) {
        delayedDepartures.forEach(moves::onDeparted);
        List<Runnable> delayed = Objects.requireNonNull(earlyOperations);
        earlyOperations = null;
        delayed.forEach(Runnable::run);
    }

    void onEntryApplied() {
        scheduler.onEntryApplied();
        timers.onEntryApplied(leadership.state.clockMs);
    }

    void onRequest(DataRequest request, Principal principal, Consumer<Response> responder) {
        Role requiredRole = switch (request) {
            case DataRequest.Append _,
                    DataRequest.Execute _,
                    DataRequest.Fetch _,
                    DataRequest.PollLeases _,
                    DataRequest.FindNames _,
                    DataRequest.PollQueries _,
                    DataRequest.CloseClient _ -> Role.DEVICE;
            case DataRequest.GetReport _ -> Role.OPERATOR;
            default -> Role.NODE;
        };
        Failure refusal = Refusals.checkRole(request, principal.role(), requiredRole);
        if (refusal != null) {
            responder.accept(refusal);
            return;
        }
        timers.clients.recordNewClients(leadership.state.shardId, request);
        switch (request) {
            case DataRequest.Append append -> {
                sweeps.sweepIfDue();
                appends.onAppend(append, principal, responder);
            }
            case DataRequest.Execute execute -> runAsOwner(() -> operations.onExecute(execute, principal, responder));
            case DataRequest.Fetch fetch -> runAsOwner(() -> subscriptions.onFetch(fetch, principal, responder));
            case DataRequest.PollLeases poll ->
                runAsOwner(() -> subscriptions.leases.onPoll(poll, principal.resolveDelegate(poll.token()), responder));
            case DataRequest.PollQueries _, DataRequest.CloseClient _, DataRequest.QueryClient _ ->
                timers.onClientRequest(request, responder);
            case DataRequest.FindNames find ->
                leadership.log.confirmLeadership(
                        () -> responder.accept(new DataResponse.FoundNames(leadership.state.findNames(find.names()))));
            case DataRequest.GetReport _ -> responder.accept(new DataResponse.Reported(reporter.createReport()));
            case DataRequest.CheckHeapSpace check ->
                responder.accept(
                        Objects.requireNonNullElse(leadership.heap.reserveCreations(check.byteCount()), Response.DONE));
            case DataRequest.Install install ->
                leadership.propose(new Command.InstallMailboxes(install), 0, response -> {
                    leadership.heap.releaseCreations(MailboxSizes.measureInstallations(install.installations()));
                    responder.accept(response);
                });
            case DataRequest.Reserve reserve -> arrivals.onReserve(reserve, responder);
            case DataRequest.CopyChunk chunk -> {
                sweeps.sweepIfDue();
                arrivals.onChunk(chunk, responder);
            }
            case DataRequest.ScanHistory scan -> history.onScan(scan, responder);
            case DataRequest.ScanHistoryInBulk scan -> history.onBulkScan(scan, responder);
            case DataRequest.TrimHistory trim ->
                leadership.propose(new Command.TrimHistory(trim.trims()), 0, responder);
            case DataRequest.QueryMove query -> moves.onQuery(query, responder);
            case DataRequest.RestoreReservation restore -> arrivals.onRestoreReservation(restore, responder);
            case DataRequest.FindGains find ->
                new GainScan(
                                leadership,
                                find,
                                gains -> responder.accept(new DataResponse.Gains(
                                        gains, leadership.context.node().id(), balancer.getLatestLoad())))
                        .scanMailboxes();
            case DataRequest.ShareMailboxes share ->
                responder.accept(new DataResponse.Shared(balancer.shareMailboxes(share)));
            case DataRequest.QueryMailbox _,
                    DataRequest.ReclaimNames _,
                    DataRequest.Reconcile _,
                    DataRequest.CompareCopies _,
                    DataRequest.ResumeShard _ -> throw new IllegalArgumentException("RecoveryServer serves " + request);
        }
    }

    @Override
    public void onMessagesAccepted(Mailbox mailbox, int messageCount) {
        reporter.countMessages(mailbox, messageCount);
        timers.onMessagesAccepted(mailbox);
        if (!mailbox.subscriptions.isEmpty()) {
            subscriptions.wakeStreams(mailbox.id);
            subscriptions.sinks.updateSinks(mailbox);
            subscriptions.leases.updateMailbox(mailbox);
        }
        if (predictor.isSuspended(mailbox)) {
            scheduler.schedule(mailbox);
        }
        if (mailbox.watched) {
            operations.wakeItems(mailbox.id);
        }
    }

    @Override
    public void onPredictionFailed(Mailbox mailbox) {
        predictor.onPredictionFailed(mailbox);
    }

    @Override
    public void onMailboxAdded(Mailbox mailbox) {
        predictor.onMailboxAdded(mailbox);
        timers.stages.gateways.onMailboxAdded(mailbox);
        reporter.onMailboxAdded(mailbox);
        subscriptions.readers.onMailboxAdded(mailbox);
        subscriptions.leases.addMailbox(mailbox);
        for (Group group : mailbox.groups) {
            onGroupReset(group);
            if (mailbox.outbox != null && group.cursor < mailbox.outbox.getRecoveryEndOffset()) {
                // A commit that also covers later events would put their effects in doubt.
                scheduler.requestCommit(group, mailbox.outbox.getRecoveryEndOffset());
            }
        }
        outboxes.onMailboxAdded(mailbox);
        timers.onMailboxAdded(mailbox);
        operations.wakeItems(mailbox.id);
        onMailboxChanged(mailbox);
    }

    @Override
    public void onMailboxChanged(Mailbox mailbox) {
        appends.pauses.onMailboxChanged(mailbox);
        if (mailbox.isDraining()) {
            for (Group group : mailbox.groups) {
                scheduler.requestCommit(group, Long.MAX_VALUE);
            }
        }
        if (mailbox.history != null) {
            replays.onMailboxChanged(mailbox);
            clockRecorder.onMailboxChanged(mailbox);
        }
        scheduler.schedule(mailbox);
        outboxes.onMailboxChanged(mailbox);
        leadership.growth.onMailboxChanged(mailbox);
        reporter.onMailboxChanged(mailbox);
        timers.onMailboxChanged(mailbox);
        moves.onMailboxChanged(mailbox);
        subscriptions.wakeStreams(mailbox.id);
        subscriptions.sinks.updateSinks(mailbox);
        subscriptions.leases.updateMailbox(mailbox);
        if (mailbox.watched) {
            operations.wakeItems(mailbox.id);
        }
    }

    @Override
    public void onEpochRaised(Mailbox mailbox) {
        for (Group group : mailbox.groups) {
            onGroupReset(group);
        }
        outboxes.onMailboxRemoved(mailbox);
        outboxes.onMailboxAdded(mailbox);
        onMailboxChanged(mailbox);
    }

    @Override
    public void onMailboxRemoved(Mailbox mailbox) {
        mailbox.discardPredictions();
        for (Group group : mailbox.groups) {
            onGroupRemoved(group);
        }
        outboxes.onMailboxRemoved(mailbox);
        timers.removeMailbox(mailbox);
        moves.onMailboxRemoved(mailbox);
        leadership.growth.onMailboxRemoved(mailbox);
        reporter.onMailboxRemoved(mailbox);
        subscriptions.readers.onMailboxRemoved(mailbox);
        subscriptions.sinks.removeMailbox(mailbox);
        subscriptions.leases.removeMailbox(mailbox);
        subscriptions.wakeStreams(mailbox.id);
        operations.wakeItems(mailbox.id);
    }

    @Override
    public void onClockStepped(Mailbox mailbox) {
        timers.onClockStepped(mailbox);
    }

    @Override
    public void onGroupReset(Group group) {
        scheduler.resetGroup(group);
    }

    @Override
    public void onReplacementDue(Group group) {
        scheduler.returnToSharedLane(group);
    }

    @Override
    public void onGroupRemoved(Group group) {
        scheduler.removeGroup(group);
        replays.removeGroup(group);
    }

    @Override
    public void onMessagesRefused(Mailbox mailbox) {
        timers.onMessagesRefused(mailbox);
        leadership.growth.discardKeptMessages(mailbox);
    }

    @Override
    public void onSendQueued(Mailbox mailbox, Route route) {
        outboxes.onSendQueued(mailbox, route);
    }

    @Override
    public void onSendDelivered(Mailbox source, Route route, Mailbox destination, int byteCount) {
        leadership.counters.acceptedBytes += byteCount;
        outboxes.onRouteReset(source, route);
        scheduler.schedule(destination);
    }

    @Override
    public void onRouteReset(Mailbox mailbox, Route route) {
        outboxes.onRouteReset(mailbox, route);
    }

    @Override
    public void onArrived(Mailbox mailbox, Reservation.Header reservation) {
        reporter.onArrived(mailbox, reservation);
    }

    @Override
    public void onDeparted(Departure departure) {
        reporter.onDeparted(departure);
        moves.onDeparted(departure);
    }

    @Override
    public void onDeleted(DirectoryRequest.NamedLocation deletion) {
        cleanup.removeName(
                deletion, () -> operations.wakeItems(deletion.location().mailboxId()));
    }

    @Override
    public void onClosureQueued(ChannelClosure closure) {
        cleanup.closeChannel(closure);
    }
}
