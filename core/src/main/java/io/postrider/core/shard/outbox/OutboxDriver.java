package io.postrider.core.shard.outbox;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Outbox;
import io.postrider.core.shard.outbox.state.OutboxEntry;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.shard.outbox.state.RunningControl;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;

/** Delivers committed effects: starts a sender for each route with entries, and a call for each running control effect. */
public final class OutboxDriver {

    private static final int REQUEUE_DELAY_MS = 100;
    /** After this long, a control effect lets those of other groups pass, which costs a log entry. */
    private static final int BACKGROUND_DELAY_MS = 1000;

    private static final int STALL_CHECK_INTERVAL_MS = 1000;

    private static final int MIN_PROBED_ROUTE_COUNT = 16;

    /** With this many probes for each new route, most routes lead to mailboxes that exist. */
    private static final int PROBES_PER_NEW_ROUTE = 2;

    final ChannelOpener channels;

    private final Leadership leadership;
    private final ControlEffectRunner controlEffects;
    private final Long2ObjectOpenHashMap<ControlProgress> controlProgress = new Long2ObjectOpenHashMap<>();
    private final List<RouteSender> unconfirmedSenders = new ArrayList<>();
    private final DeferredTask confirmation;

    /** The running control effects of a mailbox, and the senders that wait behind control effects. */
    private static final class ControlProgress {
        final IdentityHashMap<OutboxEntry, List<RouteSender>> sendersByControl = new IdentityHashMap<>(2);
        final List<ControlCall> calls = new ArrayList<>(1);
        Cancellable backgroundTimer = Cancellable.NONE;
        Cancellable stallTimer = Cancellable.NONE;
        boolean isLastCallSlow;
        boolean isPromotionProposed;
    }

    private record ControlCall(RunningControl control, Cancellable call) {}

    public OutboxDriver(Leadership leadership) {
        this.leadership = leadership;
        channels = new ChannelOpener(leadership);
        controlEffects = new ControlEffectRunner(leadership);
        confirmation = new DeferredTask(leadership, 0, this::proposeConfirmations);
    }

    public void onMailboxAdded(Mailbox mailbox) {
        for (Route route : mailbox.getRoutes()) {
            startSender(mailbox, route, true);
        }
    }

    public void onMailboxRemoved(Mailbox mailbox) {
        mailbox.getRoutes().forEach(OutboxDriver::stopSender);
        ControlProgress progress = controlProgress.remove(mailbox.id);
        if (progress != null) {
            progress.backgroundTimer.cancel();
            progress.stallTimer.cancel();
            progress.calls.forEach(started -> started.call().cancel());
        }
    }

    /** Returns whether some of {@code effects} are sends within the shard, and admission would refuse or hold none of those. */
    public boolean mayDeliverLocally(Mailbox mailbox, List<Effect> effects) {
        boolean hasLocalSend = false;
        long byteCount = 0;
        for (int index = 0; index < effects.size(); index++) {
            Route route = mailbox.outbox != null && effects.get(index) instanceof Effect.Send send
                    ? mailbox.outbox.findRoute(send.mailbox())
                    : null;
            Mailbox destination = route == null ? null : leadership.state.findMailbox(route.destinationId);
            if (route != null && destination != null) {
                byteCount += OutboxEntry.measureEffect(effects.get(index));
                if (!destination.moves.isEmpty()
                        || !leadership.messages.admitMessages(destination, route.channelId, byteCount, 0, true)) {
                    return false;
                }
                hasLocalSend = true;
            }
        }
        return hasLocalSend && !leadership.log.isDiskFull();
    }

    public void onSendQueued(Mailbox mailbox, Route route) {
        if (route.sender instanceof RouteSender sender) {
            sender.addEntry(route.entries.getLast());
        } else {
            startSender(mailbox, route, false);
            probeRoutes(mailbox);
        }
    }

    public void onRouteReset(Mailbox mailbox, Route route) {
        stopSender(route);
        startSender(mailbox, route, false);
    }

    public void onMailboxChanged(Mailbox mailbox) {
        Outbox outbox = mailbox.outbox;
        if (outbox == null || (!outbox.hasControls() && !controlProgress.containsKey(mailbox.id))) {
            return;
        }
        ControlProgress progress = getProgress(mailbox);
        for (ControlCall started : List.copyOf(progress.calls)) {
            if (outbox.findRunningControl(started.control().sequence()) == null) {
                progress.calls.remove(started);
                unblockSenders(mailbox, progress, started.control().entry());
            }
        }
        for (RunningControl control : outbox.listRunningControls()) {
            if (progress.calls.stream().noneMatch(started -> started.control().sequence() == control.sequence())) {
                probeRoutes(mailbox);
                progress.calls.add(new ControlCall(control, startControl(mailbox, control)));
                restartBackgroundTimer(mailbox, progress);
            }
        }
        if (outbox.isDeletionRequeued && progress.stallTimer == Cancellable.NONE) {
            failStalledSends(mailbox, progress);
        }
        if (!outbox.hasControls()) {
            progress.backgroundTimer.cancel();
            progress.stallTimer.cancel();
            controlProgress.remove(mailbox.id);
        } else if (!progress.isPromotionProposed
                && (outbox.findPromotableControl() != null
                        || (progress.isLastCallSlow && outbox.canRunFirstControlInBackground()))) {
            progress.isPromotionProposed = true;
            leadership.propose(new Command.PromoteControl(mailbox.id, mailbox.epoch), 0, _ -> {
                progress.isPromotionProposed = false;
                if (leadership.state.findMailbox(mailbox.id) == mailbox && !leadership.hasEnded()) {
                    onMailboxChanged(mailbox);
                }
            });
        }
    }

    /** Gives a mailbox's own forced deletion the timeout with which that of another mailbox waits for a detach. */
    private void failStalledSends(Mailbox mailbox, ControlProgress progress) {
        progress.stallTimer = Cancellable.NONE;
        if (mailbox.getOrCreateOutbox().isDeletionRequeued) {
            progress.stallTimer =
                    leadership.schedule(STALL_CHECK_INTERVAL_MS, () -> failStalledSends(mailbox, progress));
            for (Route route : mailbox.getRoutes()) {
                if (route.sender instanceof RouteSender sender) {
                    sender.failIfStalled(DeletionWait.STALL_TIMEOUT_MS);
                }
            }
        }
    }

    private void restartBackgroundTimer(Mailbox mailbox, ControlProgress progress) {
        progress.isLastCallSlow = false;
        progress.backgroundTimer.cancel();
        progress.backgroundTimer = leadership.schedule(BACKGROUND_DELAY_MS, () -> {
            progress.isLastCallSlow = true;
            onMailboxChanged(mailbox);
        });
    }

    private static void unblockSenders(Mailbox mailbox, ControlProgress progress, OutboxEntry finishedControl) {
        List<RouteSender> senders = progress.sendersByControl.remove(finishedControl);
        if (finishedControl.isDeletionOf(mailbox.name)) {
            // Its requeuing may have removed any other control effect. The order of the routes keeps simulations
            // repeatable.
            progress.sendersByControl.clear();
            senders = mailbox.getRoutes().stream()
                    .map(route -> route.sender)
                    .filter(RouteSender.class::isInstance)
                    .map(RouteSender.class::cast)
                    .toList();
        }
        if (senders != null) {
            senders.forEach(RouteSender::unblock);
        }
    }

    private Cancellable startControl(Mailbox mailbox, RunningControl control) {
        long sequence = control.sequence();
        if (controlEffects.mustRequeue(mailbox, control.entry().effect())) {
            Command requeue = new Command.RequeueControl(mailbox.id, mailbox.epoch, sequence);
            return leadership.schedule(REQUEUE_DELAY_MS, () -> leadership.propose(requeue));
        }
        return leadership.track(complete -> controlEffects.runEffect(
                mailbox,
                control,
                failure -> complete.accept(() -> leadership.propose(
                        new Command.CompleteControl(mailbox.id, mailbox.epoch, sequence, failure, true)))));
    }

    /** Unblocks {@code sender} once {@code control} is complete. */
    void awaitControl(Mailbox mailbox, OutboxEntry control, RouteSender sender) {
        getProgress(mailbox)
                .sendersByControl
                .computeIfAbsent(control, _ -> new ArrayList<>())
                .add(sender);
    }

    /** Confirmations only free memory, so they wait for the next entry. */
    void requestConfirmation(RouteSender sender) {
        unconfirmedSenders.add(sender);
        confirmation.request();
    }

    private void probeRoutes(Mailbox mailbox) {
        for (int count = 0;
                count < PROBES_PER_NEW_ROUTE && mailbox.getRoutes().size() >= MIN_PROBED_ROUTE_COUNT;
                count++) {
            probeRoute(mailbox, mailbox.getOrCreateOutbox().selectRouteToProbe());
        }
    }

    /** Bypasses an idle route whose destination was deleted, instead of keeping it for {@code idleChannelMinutes}. */
    private void probeRoute(Mailbox mailbox, Route route) {
        if (!route.entries.isEmpty() || route.destination.contains("*")) {
            return;
        }
        long routeId = route.id;
        long destinationId = route.destinationId;
        long epoch = mailbox.epoch;
        Consumer<Response> onTombstones = response -> {
            if (response instanceof DirectoryResponse.Tombstones page) {
                List<String> successors = new ArrayList<>(page.evictedDestinations());
                page.tombstones().forEach(tombstone -> successors.addAll(tombstone.destinations()));
                leadership.proposeLazily(new Command.BypassRoute(
                        mailbox.id, epoch, route.destination, routeId, destinationId, successors));
            }
        };
        leadership.callMailbox(
                route.destination, destinationId, RequestId.NONE, new Operation.Locate(), (_, result) -> {
                    if (result instanceof Failure failure
                            && failure.code() == ErrorCode.MAILBOX_NOT_FOUND
                            && route.entries.isEmpty()) {
                        leadership.callShard(
                                ShardIds.getDirectoryShard(route.destination),
                                new DirectoryRequest.ListTombstones(List.of(route.destination)),
                                onTombstones);
                    }
                });
    }

    public void proposeConfirmations() {
        unconfirmedSenders.forEach(RouteSender::proposeConfirmation);
        unconfirmedSenders.clear();
    }

    private ControlProgress getProgress(Mailbox mailbox) {
        return controlProgress.computeIfAbsent(mailbox.id, _ -> new ControlProgress());
    }

    private void startSender(Mailbox mailbox, Route route, boolean inherited) {
        if (!route.entries.isEmpty()) {
            route.sender = new RouteSender(leadership, this, mailbox, route, inherited);
        }
    }

    private static void stopSender(Route route) {
        if (route.sender != null) {
            route.sender.cancel();
        }
        route.sender = null;
    }
}
