package io.postrider.core.state;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Event;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Outbox;
import io.postrider.core.mailbox.OutboxEntry;
import io.postrider.core.mailbox.Route;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.HandlerError;
import io.postrider.protocol.rpc.Failure;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Removes delivered effects from outboxes, and turns undeliverable ones into dead letters. */
final class OutboxApplier {
    private final ShardState state;

    OutboxApplier(ShardState state) {
        this.state = state;
    }

    void apply(Command.OutboxCommand command) {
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
                        state.listener.onRouteReset(mailbox, route);
                    }
                });
            case Command.ConfirmSends confirm ->
                updateRoute(outbox, confirm.destination(), confirm.routeId(), route -> {
                    while (route.deliveredSequence < confirm.sequence()) {
                        outbox.completeSend(route);
                    }
                });
            case Command.FailSends fail ->
                updateRoute(outbox, fail.destination(), fail.routeId(), route -> {
                    while (route.deliveredSequence < fail.sequence()) {
                        addDeadLetter(mailbox, outbox.completeSend(route), fail.failure());
                    }
                    outbox.resetRoute(route);
                    state.listener.onRouteReset(mailbox, route);
                    if (route.entries.isEmpty()) {
                        state.removeRoute(mailbox, route);
                    }
                });
            case Command.BindControl bind -> {
                if (bind.sequence() == outbox.getControlSequence()) {
                    outbox.controlTargetId = bind.targetId();
                }
            }
            case Command.CompleteControl complete -> {
                if (complete.sequence() == outbox.getControlSequence()) {
                    completeControl(mailbox, outbox, complete.failure());
                }
            }
        }
        state.finishUpdate(mailbox);
    }

    private static void updateRoute(Outbox outbox, String destination, long routeId, Consumer<Route> update) {
        Route route = outbox.findRoute(destination);
        if (route != null && route.id == routeId) {
            update.accept(route);
        }
    }

    private void completeControl(Mailbox mailbox, Outbox outbox, @Nullable Failure failure) {
        OutboxEntry entry = outbox.completeControl();
        if (failure != null) {
            addDeadLetter(mailbox, entry, failure);
        } else if (entry.effect() instanceof Effect.DeleteMailbox delete) {
            Route route = outbox.findRoute(delete.mailbox());
            if (route != null && route.entries.isEmpty()) {
                state.removeRoute(mailbox, route);
            }
        }
    }

    private void addDeadLetter(Mailbox mailbox, OutboxEntry entry, Failure failure) {
        String subject = switch (entry.effect()) {
            case Effect.Send send -> "send " + send.mailbox();
            case Effect.MoveMailbox move -> "moveMailbox " + move.mailbox();
            case Effect.CreateMailbox create -> "createMailbox " + create.spec().name();
            case Effect.DeleteMailbox delete -> "deleteMailbox " + delete.mailbox();
            case Effect.AttachGroups attach -> "attachGroup " + attach.mailbox();
            case Effect.DetachGroup detach -> "detachGroup " + detach.mailbox();
            default -> throw new IllegalArgumentException("effect does not use the outbox: " + entry.effect());
        };
        byte[] record = entry.effect() instanceof Effect.Send send
                ? mailbox.inbox.encodeRecord(new Event(Handler.MESSAGE, state.timeMs, 0, mailbox.name), send.body())
                : null;
        mailbox.getOrCreateDiagnostics()
                .addDeadLetter(
                        entry.group(),
                        subject,
                        record,
                        new HandlerError(
                                Math.max(0, entry.causeOffset()), failure.code() + ": " + failure.message(), ""));
    }
}
