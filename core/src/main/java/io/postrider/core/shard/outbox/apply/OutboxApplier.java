package io.postrider.core.shard.outbox.apply;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Outbox;
import io.postrider.core.shard.inbox.state.Event;
import io.postrider.core.shard.outbox.state.OutboxEntry;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.shard.outbox.state.RunningControl;
import io.postrider.core.state.Command;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.HandlerError;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import java.util.function.Consumer;

/** Removes delivered effects from outboxes, and turns undeliverable ones into dead letters. */
public final class OutboxApplier {
    private static final Failure POSSIBLE_REPEAT = new Failure(
            ErrorCode.UNAVAILABLE,
            "the handler ran again after a forced recovery; the destination may have accepted this message",
            true);

    private final ShardState state;

    public OutboxApplier(ShardState state) {
        this.state = state;
    }

    public void apply(Command.OutboxCommand command) {
        Mailbox mailbox = state.findForUpdate(command.mailboxId());
        if (mailbox == null || mailbox.epoch != command.epoch()) {
            return;
        }
        Outbox outbox = mailbox.getOrCreateOutbox();
        switch (command) {
            case Command.BindRoute bind ->
                updateRoute(outbox, bind.destination(), bind.routeId(), route -> {
                    if (route.destinationId == 0) {
                        route.destinationId = bind.destinationId();
                        route.channelId = bind.channelId();
                        if (bind.hasMessages()) {
                            route.firstUncertainSequence = Math.max(route.firstUncertainSequence, 1);
                        }
                        state.listener.onRouteReset(mailbox, route);
                    }
                });
            case Command.RecordSilence _ -> {}
            case Command.ConfirmSends confirm ->
                updateRoute(outbox, confirm.destination(), confirm.routeId(), route -> {
                    while (route.deliveredSequence < confirm.sequence()) {
                        outbox.completeSend(route);
                    }
                });
            case Command.FailSends fail ->
                updateRoute(outbox, fail.destination(), fail.routeId(), route -> {
                    while (route.deliveredSequence < fail.sequence() && !route.entries.isEmpty()) {
                        addDeadLetter(mailbox, outbox.completeSend(route), fail.failure());
                    }
                    outbox.resetRoute(route);
                    state.listener.onRouteReset(mailbox, route);
                    if (route.entries.isEmpty() && !fail.keepsRoute()) {
                        state.removeRoute(mailbox, route);
                    }
                });
            case Command.BypassRoute bypass ->
                updateRoute(outbox, bypass.destination(), bypass.routeId(), route -> {
                    if (route.entries.isEmpty() && route.destinationId == bypass.destinationId()) {
                        state.removeRoute(mailbox, route);
                        bypass.successors().forEach(successor -> addRoute(mailbox, successor, route.idleMinutes));
                    }
                });
            case Command.SkipLostSends skip ->
                updateRoute(
                        outbox,
                        skip.destination(),
                        skip.routeId(),
                        route -> skipLostSends(mailbox, route, skip.lastSequence(), skip.otherSendCount()));
            case Command.PromoteControl _ -> {
                if (state.getFormatVersion() >= 3) {
                    outbox.runFirstControlInBackground();
                }
                outbox.promoteControl();
            }
            case Command.BindControl bind ->
                updateControl(outbox, bind.sequence(), control -> bindControl(mailbox, control, bind));
            case Command.RequeueControl requeue ->
                updateControl(outbox, requeue.sequence(), control -> {
                    OutboxEntry entry = control.entry();
                    outbox.completeControl(control);
                    outbox.removeControls(later -> isRedundant(mailbox, later));
                    outbox.add(entry.causeOffset(), entry.group(), entry.effect(), entry.repeatSource());
                    outbox.isDeletionRequeued = true;
                });
            case Command.CompleteControl complete ->
                updateControl(outbox, complete.sequence(), control -> completeControl(mailbox, control, complete));
        }
        state.finishUpdate(mailbox);
    }

    /** Confirms the sends that a deleted mailbox accepted. The others certainly were not delivered, and use a new channel. */
    public OperationResult releaseRoute(Mailbox mailbox, Operation.ReleaseRoute release) {
        Outbox outbox = mailbox.outbox;
        Route route = outbox == null ? null : outbox.findRoute(release.destination());
        if (outbox != null
                && route != null
                && route.destinationId == release.destinationId()
                && route.channelId == release.channelId()) {
            while (route.deliveredSequence < release.lastSequence() && !route.entries.isEmpty()) {
                outbox.completeSend(route);
            }
            outbox.resetRoute(route);
            state.listener.onRouteReset(mailbox, route);
        }
        return OperationResult.COMPLETED;
    }

    /** An event from before the recovery may have run in the lost history too, so its sends may repeat accepted ones. */
    private void skipLostSends(Mailbox mailbox, Route route, long lastSequence, long otherSendCount) {
        Outbox outbox = mailbox.getOrCreateOutbox();
        long lastKnownSequence = Math.min(lastSequence, route.firstUncertainSequence - 1);
        while (route.deliveredSequence < lastKnownSequence
                && !route.entries.isEmpty()
                && outbox.isReleased(route.entries.getFirst())) {
            outbox.completeSend(route);
        }
        if (route.firstUncertainSequence != 0 && route.deliveredSequence >= lastKnownSequence) {
            route.firstUncertainSequence = 0;
            long lostSendCount = Math.max(0, lastSequence - route.deliveredSequence) + otherSendCount;
            if (lostSendCount > 0) {
                route.lostSendCount += lostSendCount;

                route.deliveredSequence = Math.max(route.deliveredSequence, lastSequence);
                outbox.removeSends(
                                route, entry -> outbox.isInDoubt(entry.causeOffset()) && route.tryMatchLostSend(entry))
                        .forEach(entry -> addDeadLetter(mailbox, entry, POSSIBLE_REPEAT));
            }
            outbox.leaveLostChannel(route);
        }
        state.listener.onRouteReset(mailbox, route);
    }

    /** Makes a dead letter of a send that may repeat one which its route has already skipped, and returns whether it did. */
    public boolean tryMatchLostSend(Group group, long causeOffset, Effect.Send send, String repeatSource) {
        Outbox outbox = group.mailbox.outbox;
        Route route = outbox == null || !outbox.isInDoubt(causeOffset) ? null : outbox.findRoute(send.mailbox());
        if (route == null) {
            return false;
        }
        OutboxEntry entry = new OutboxEntry(0, causeOffset, group.getName(), send, repeatSource);
        boolean isMatch = route.tryMatchLostSend(entry);
        if (isMatch) {
            addDeadLetter(group.mailbox, entry, POSSIBLE_REPEAT);
        }
        return isMatch;
    }

    /** A route without sends leads transitive waits to {@code destination}. */
    private static void addRoute(Mailbox mailbox, String destination, int idleMinutes) {
        if (!destination.equals(mailbox.name)) {
            Outbox outbox = mailbox.getOrCreateOutbox();
            boolean isNew = outbox.findRoute(destination) == null;
            Route route = outbox.getOrCreateRoute(destination);
            route.idleMinutes = isNew ? idleMinutes : Math.min(route.idleMinutes, idleMinutes);
        }
    }

    private static void updateRoute(Outbox outbox, String destination, long routeId, Consumer<Route> update) {
        Route route = outbox.findRoute(destination);
        if (route != null && route.id == routeId) {
            update.accept(route);
        }
    }

    /** A handler may request its own detach and deletion for each message of a backlog, and each would delay the first. */
    private static boolean isRedundant(Mailbox mailbox, OutboxEntry control) {
        return control.isDeletionOf(mailbox.name)
                || (control.effect() instanceof Effect.DetachGroup(String target, String group, boolean force)
                        && !force
                        && target.equals(mailbox.name)
                        && mailbox.effectDetaches.stream()
                                .anyMatch(detach -> detach.groupName().equals(group)));
    }

    private static void updateControl(Outbox outbox, long sequence, Consumer<RunningControl> update) {
        RunningControl control = outbox.findRunningControl(sequence);
        if (control != null) {
            update.accept(control);
        }
    }

    private void bindControl(Mailbox mailbox, RunningControl control, Command.BindControl command) {
        Failure failure = command.detachFailure();
        if (failure != null && control.targetId() == 0) {
            OutboxEntry deletion = control.entry();
            Effect detach = new Effect.DetachGroup(deletion.getTarget().mailbox(), "", false);
            addDeadLetter(mailbox, new OutboxEntry(0, deletion.causeOffset(), deletion.group(), detach), failure);
        }
        mailbox.getOrCreateOutbox().bindControl(control.sequence(), command.targetId());
    }

    private void completeControl(Mailbox mailbox, RunningControl control, Command.CompleteControl command) {
        Outbox outbox = mailbox.getOrCreateOutbox();
        OutboxEntry entry = control.entry();
        outbox.completeControl(control);
        Failure failure = command.failure();
        if (failure != null) {
            addDeadLetter(mailbox, entry, failure);
        } else if (command.addsRoute()) {
            addRoute(mailbox, entry.getTarget().mailbox(), 0);
            if (state.getFormatVersion() >= 3 && entry.getTarget().mailbox().equals(mailbox.name)) {
                mailbox.ownControlCount++;
            }
        } else if (entry.effect() instanceof Effect.DeleteMailbox delete) {
            Route route = outbox.findRoute(delete.mailbox());
            if (route != null && route.entries.isEmpty()) {
                state.removeRoute(mailbox, route);
            }
        }
    }

    private void addDeadLetter(Mailbox mailbox, OutboxEntry entry, Failure failure) {
        OutboxEntry.EffectTarget target = entry.getTarget();
        String subject = target.functionName() + " " + target.mailbox();
        byte[] record = entry.effect() instanceof Effect.Send send
                ? mailbox.inbox.encodeRecord(new Event(Handler.MESSAGE, state.timeMs, 0, mailbox.name), send.body())
                : null;
        mailbox.getOrCreateDiagnostics()
                .addDeadLetter(
                        entry.group(),
                        subject,
                        record,
                        new HandlerError(
                                mailbox.readerOffsets.toReaderOffset(Math.max(0, entry.causeOffset())),
                                failure.code() + ": " + failure.message(),
                                ""),
                        failure.pending() && (record != null || state.getFormatVersion() >= 3));
    }
}
