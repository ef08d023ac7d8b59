package io.postrider.core.shard.timer;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.RelayedSilences;
import io.postrider.core.mailbox.Route;
import io.postrider.core.mailbox.Silence;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;
import io.postrider.protocol.model.Uncertainty;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Marks the sends of a relay that end a silence.
 *
 * <p>Ahead of a lagging group, the mark has the uncertainty {@code BACKLOG}, and timers downstream still await that group. Its
 * sends would queue behind the deferred one, so the routes that it has used get {@code ROUTE_BACKLOG}, which defers nothing.
 */
public final class SilenceForwarder {
    /** Outlasts the deferral of a marked send. */
    private static final int UNORDERED_SEND_DURATION_MS = SilenceGate.MAX_DEFERRAL_MS + 1000;

    private final Leadership leadership;
    private final SilenceGate gate;

    SilenceForwarder(Leadership leadership, SilenceGate gate) {
        this.leadership = leadership;
        this.gate = gate;
    }

    /** Passes a silence on with the sends of the task at {@code firstOffset}. Returns false if a destination in this shard defers one. */
    public boolean forwardSilence(Group group, long firstOffset, List<Effect> effects) {
        boolean isAdmitted = markRoutes(group.mailbox, firstOffset, effects);
        if (group.mailbox.groups.length > 1) {
            recordDestinations(group, firstOffset, effects);
        }
        return isAdmitted;
    }

    private static @Nullable Route findRoute(Mailbox relay, Effect effect) {
        return effect instanceof Effect.Send send && relay.outbox != null
                ? relay.outbox.findRoute(send.mailbox())
                : null;
    }

    /** Returns whether a send of an earlier message may be behind a marked one. */
    public boolean hasUnorderedSend(Mailbox relay) {
        return leadership.clock.getNowMs() - relay.lastUnorderedSendMs < UNORDERED_SEND_DURATION_MS;
    }

    private boolean markRoutes(Mailbox relay, long firstOffset, List<Effect> effects) {
        RelayedSilences silences = relay.relayedSilences;
        // The task may have run predicted messages that have since been discarded.
        if (silences == null || relay.outbox == null || firstOffset >= relay.inbox.getPredictedOffset()) {
            return true;
        }
        Silence ended = silences.takeSilence(firstOffset, SilenceGate.hasOneSender(relay));
        if (silences.isEmpty()) {
            relay.relayedSilences = null;
        }
        if (ended == null) {
            return true;
        }
        boolean isAdmitted = true;
        Set<Route> markedRoutes = new HashSet<>();
        for (Effect effect : effects) {
            Route route = findRoute(relay, effect);
            if (route == null || !markedRoutes.add(route)) {
                continue;
            }
            Silence mark = ended;
            if (ended.uncertainty() == Uncertainty.BACKLOG) {
                if (!mayPrecedeLaggingGroups(relay, firstOffset, route)) {
                    mark = ended.withUncertainty(Uncertainty.ROUTE_BACKLOG);
                }
                relay.unorderedOffset = Math.max(relay.unorderedOffset, firstOffset);
            }
            long sequence = route.deliveredSequence + route.entries.size() + 1;
            leadership.propose(new Command.RecordSilence(
                    relay.id,
                    relay.epoch,
                    route.destination,
                    route.id,
                    mark.withPosition(sequence, mark.endMs() + relay.clockOffsetMs)));
            Mailbox destination = leadership.state.findMailbox(route.destinationId);
            isAdmitted &= destination == null
                    || gate.admitMessage(destination, route.channelId, "", mark.withPosition(sequence, mark.endMs()));
        }
        return isAdmitted;
    }

    private boolean mayPrecedeLaggingGroups(Mailbox relay, long offset, Route route) {
        return gate.measureAgeMs(relay, Math.min(offset, RelayedSilences.findForwardedOffset(relay)))
                        <= SilenceGate.MAX_DEFERRAL_MS
                && Arrays.stream(relay.groups)
                        .filter(group -> group.error == null && RelayedSilences.getForwardedOffset(group) < offset)
                        .noneMatch(group -> group.mayHaveSentTo(route.destination));
    }

    private void recordDestinations(Group group, long firstOffset, List<Effect> effects) {
        Mailbox relay = group.mailbox;
        for (Effect effect : effects) {
            if (effect instanceof Effect.Send send && !group.mayHaveSentTo(send.mailbox())) {
                group.addDestination(send.mailbox());
                if (followsMark(relay, firstOffset, send)) {
                    relay.lastUnorderedSendMs = leadership.clock.getNowMs();
                }
            }
        }
    }

    private static boolean followsMark(Mailbox relay, long firstOffset, Effect.Send send) {
        Route route = findRoute(relay, send);
        // Only the route shows the marks of an earlier leader.
        Silence first = route == null ? null : route.findSilence(route.deliveredSequence + 1);
        return route != null
                && (firstOffset < relay.unorderedOffset
                        || (first != null && first.uncertainty() == Uncertainty.BACKLOG));
    }
}
