package io.postrider.core.shard.outbox;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.SendStamp;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.outbox.state.OutboxEntry;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.routing.ClusterAccess;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens the channel of a route, or sends its entries on the committed channel. Any change of channel replaces it. */
public final class RouteSender implements ClusterAccess.ChannelListener, Cancellable {
    private static final long NEVER = Long.MAX_VALUE;

    /** Longer than a destination needs to commit its runs, which frees its backlog. */
    private static final long MIN_REPORTED_REFUSAL_MS = 4000;

    /** A forced recovery leaves its shard without a leader for twice as long, so a lost history cannot have accepted a younger send. */
    private static final long MAX_CERTAIN_SEND_AGE_MS = 6000;

    private final Leadership leadership;
    private final OutboxDriver driver;
    private final Mailbox mailbox;
    private final Route route;
    private final ArrayDeque<OutboxEntry> unsent;
    /** An earlier leader or shard may have delivered the messages up to this sequence number. */
    private final long inheritedSequence;

    private ClusterAccess.@Nullable OutboundChannel channel;
    private @Nullable Cancellable opening;
    private long sentSequence;
    private long acknowledgedSequence;

    /** The destination knows which sends up to this sequence may repeat those of a lost history. */
    private long announcedSequence;

    /** A time that is not after the first transmission of the unacknowledged sends. */
    private long unacknowledgedSinceMs;

    private boolean confirmationRequested;
    private boolean blocked;
    private long firstRefusalMs = NEVER;
    private long checkedSequence = -1;
    private long lastProgressMs;
    private int openRetryCount;
    private boolean stopped;

    RouteSender(Leadership leadership, OutboxDriver driver, Mailbox mailbox, Route route, boolean inherited) {
        this.leadership = leadership;
        this.driver = driver;
        this.mailbox = mailbox;
        this.route = route;
        unsent = new ArrayDeque<>(route.entries);
        sentSequence = route.deliveredSequence;
        acknowledgedSequence = sentSequence;
        sendReleasedEntries();
        inheritedSequence = inherited ? sentSequence : 0;
    }

    void addEntry(OutboxEntry entry) {

        if (channel != null
                && !stopped
                && opening == null
                && unsent.isEmpty()
                && !mustAnnounce(entry)
                && mailbox.getOrCreateOutbox().isReleased(entry)) {
            // Passing through the queue would cost a cache miss and a write barrier.
            sendEntry(channel, entry);
        } else {
            unsent.add(entry);
            sendReleasedEntries();
        }
    }

    /** Returns whether the destination's backlog is full, and has accepted nothing for several seconds. */
    public boolean isRefused() {
        return isRefusedFor(MIN_REPORTED_REFUSAL_MS);
    }

    public boolean isRefusedFor(long durationMs) {
        return !route.entries.isEmpty() && firstRefusalMs < leadership.getMonotonicMs() - durationMs;
    }

    @Override
    public void onStalled(Failure reason) {
        firstRefusalMs =
                reason.code() == ErrorCode.BACKLOG_FULL ? Math.min(firstRefusalMs, leadership.getMonotonicMs()) : NEVER;
    }

    /** Turns the sends into dead letters if periodic calls have seen none delivered for {@code timeoutMs}. */
    void failIfStalled(int timeoutMs) {
        long lastSequence = sentSequence + countReleasedEntries();
        if (acknowledgedSequence != checkedSequence || lastSequence == acknowledgedSequence || awaitsBacklogSpace()) {
            checkedSequence = acknowledgedSequence;
            lastProgressMs = leadership.getMonotonicMs();
        } else if (!stopped && leadership.getMonotonicMs() - lastProgressMs > timeoutMs) {
            proposeConfirmation();
            cancel();
            proposeFailure(
                    lastSequence,
                    new Failure(
                            ErrorCode.TIMEOUT,
                            "'" + route.destination + "' has acknowledged nothing for " + timeoutMs
                                    + " ms, and a forced delete no longer waits for it",
                            true));
        }
    }

    /** A full destination is no stall, unless its handlers may in turn be waiting for space in this mailbox. */
    private boolean awaitsBacklogSpace() {
        return firstRefusalMs != NEVER
                && !mailbox.inbox.isFullForOutboxes(
                        leadership.context.getLimits().maxBacklogBytes())
                && mailbox.inbox.getEventCount() <= leadership.growth.budget.getMaxBacklogCount(true);
    }

    void unblock() {
        blocked = false;
        sendReleasedEntries();
    }

    void proposeConfirmation() {
        confirmationRequested = false;
        if (!stopped) {
            leadership.proposeLazily(new Command.ConfirmSends(
                    mailbox.id, mailbox.epoch, route.destination, route.id, acknowledgedSequence));
        }
    }

    @Override
    public long prefetchState(int depth) {
        return sentSequence;
    }

    @Override
    public void onAcknowledged(long sequence) {
        // After a failover, the destination can be ahead of what this sender has sent.
        acknowledgedSequence = Math.min(sequence, sentSequence);
        firstRefusalMs = NEVER;
        if (!confirmationRequested) {
            confirmationRequested = true;
            driver.requestConfirmation(this);
        }
    }

    /**
     * A deleted mailbox releases the route before its name is free, so a send stays in doubt only after a loss of data.
     * Such a send must not also reach a new mailbox of the same name.
     */
    @Override
    public void onFailed(Failure failure, boolean inDoubt) {
        proposeConfirmation();
        if (opening != null) {
            opening.cancel();
        }
        long inDoubtSequence = inDoubt ? sentSequence : inheritedSequence;
        Failure doubt = new Failure(failure.code(), failure.message() + "; it may have accepted this message", true);
        boolean mayPrecedeRecovery = inheritedSequence > acknowledgedSequence
                || leadership.getMonotonicMs() - unacknowledgedSinceMs > MAX_CERTAIN_SEND_AGE_MS;
        if (inDoubtSequence <= acknowledgedSequence
                || (failure.code() == ErrorCode.SENDER_EXPIRED && acknowledgedSequence > 0 && mayPrecedeRecovery)) {
            proposeFailure(inDoubtSequence, doubt);
            return;
        }
        // A destination that still exists has reported its last sequence, or expired a channel that had no message.

        opening = leadership.callMailbox(
                route.destination,
                route.destinationId,
                RequestId.NONE,
                new Operation.Locate(),
                (_, result) -> proposeFailure(result instanceof OperationResult.Located ? 0 : inDoubtSequence, doubt));
    }

    @Override
    public void cancel() {
        stopped = true;
        if (channel != null) {
            channel.cancel();
        }
        if (opening != null) {
            opening.cancel();
        }
    }

    private void sendReleasedEntries() {
        while (!stopped && !blocked && opening == null && !unsent.isEmpty()) {
            OutboxEntry control = mailbox.getOrCreateOutbox().findBlockingControl(unsent.getFirst());
            if (control != null) {
                blocked = true;
                driver.awaitControl(mailbox, control, this);
            } else if (route.destinationId == 0) {
                openChannel();
            } else if (route.firstUncertainSequence != 0) {
                queryLastSequence();
            } else if (mustAnnounce(unsent.getFirst())) {
                announceRepeats();
            } else {
                if (channel == null) {
                    channel = leadership
                            .context
                            .cluster()
                            .resumeChannel(
                                    route.destination, route.destinationId, route.channelId, sentSequence + 1, this);
                }
                sendEntry(channel, unsent.removeFirst());
            }
        }
    }

    private void sendEntry(ClusterAccess.OutboundChannel destination, OutboxEntry entry) {
        if (sentSequence == acknowledgedSequence) {
            unacknowledgedSinceMs = leadership.getMonotonicMs();
        }
        sentSequence++;
        Effect.Send send = (Effect.Send) entry.effect();
        destination.send(SendStamp.encodeMessage(send, leadership.clock.getNowMs() + mailbox.clockOffsetMs));
    }

    private long countReleasedEntries() {
        return unsent.stream()
                .takeWhile(mailbox.getOrCreateOutbox()::isReleased)
                .count();
    }

    private void openChannel() {
        long releasedCount = countReleasedEntries();
        Operation.OpenChannel open = new Operation.OpenChannel(createIdentity());
        opening = driver.channels.openChannel(route.destination, open, (destinationId, result) -> {
            if (result instanceof OperationResult.ChannelState opened) {
                leadership.propose(new Command.BindRoute(
                        mailbox.id,
                        mailbox.epoch,
                        route.destination,
                        route.id,
                        destinationId,
                        opened.channelId(),
                        opened.lastSequence() > 0));
            } else if (!retryIfTransient((Failure) result, this::openChannel)) {
                proposeFailure(releasedCount, (Failure) result);
            }
        });
    }

    private SenderIdentity createIdentity() {
        // The key must differ from those of earlier mailboxes with this name.
        long channelKey = mailbox.id * 0x9e3779b97f4a7c15L + route.id;
        return new SenderIdentity(
                SenderIdentity.Kind.OUTBOX,
                mailbox.name,
                channelKey,
                leadership.context.node().site());
    }

    private boolean retryIfTransient(Failure failure, Runnable step) {
        boolean isTransient = failure.code().isTransient();
        if (isTransient) {
            opening = leadership.track(complete -> Backoff.DEFAULT.scheduleRetry(
                    leadership.context.loop(), openRetryCount++, () -> complete.accept(step)));
        }
        return isTransient;
    }

    /** After a forced recovery, the destination would take new sends for repeats of lost ones. */
    private void queryLastSequence() {
        SenderIdentity identity = createIdentity();
        callDestination(new Operation.GetChannel(identity), result -> {
            if (result instanceof OperationResult.ChannelState found && found.channelId() == route.channelId) {
                countOtherSends(identity, found.lastSequence());
            } else {
                onQueryFailed(result);
            }
        });
    }

    /** The lost history may have used channels that this one does not know. */
    private void countOtherSends(SenderIdentity identity, long lastSequence) {
        callDestination(new Operation.CountOtherSends(identity, route.getKnownChannelId()), result -> {
            if (result instanceof OperationResult.Counted(long count)) {
                leadership.propose(new Command.SkipLostSends(
                        mailbox.id, mailbox.epoch, route.destination, route.id, lastSequence, count));
            } else {
                onQueryFailed(result);
            }
        });
    }

    private void onQueryFailed(OperationResult result) {
        if (!(result instanceof Failure failure && retryIfTransient(failure, this::queryLastSequence))) {
            proposeFailure(
                    Math.min(route.firstUncertainSequence - 1, sentSequence + countReleasedEntries()),
                    new Failure(
                            ErrorCode.SENDER_EXPIRED,
                            "the channel to '" + route.destination
                                    + "' has not survived a forced recovery; it may have accepted this message",
                            true));
        }
    }

    private boolean mustAnnounce(OutboxEntry nextEntry) {
        return mailbox.getOrCreateOutbox().isInDoubt(nextEntry.causeOffset()) && announcedSequence <= sentSequence;
    }

    /** The destination may have lost these messages too, after it had sent their results. */
    private void announceRepeats() {
        long sequence = sentSequence;
        for (OutboxEntry entry : unsent) {
            sequence++;
            if (mailbox.getOrCreateOutbox().isInDoubt(entry.causeOffset())) {
                announcedSequence = sequence;
            }
        }
        callDestination(
                new Operation.AnnounceRepeats(
                        route.channelId,
                        announcedSequence,
                        mailbox.getOrCreateOutbox().hasMixedSends()),
                result -> {
                    // After any other failure, the sends fail too.
                    if (!(result instanceof Failure failure && retryIfTransient(failure, this::announceRepeats))) {
                        opening = null;
                        sendReleasedEntries();
                    }
                });
    }

    private void callDestination(Operation operation, Consumer<OperationResult> callback) {
        opening = leadership.callMailbox(
                route.destination,
                route.destinationId,
                RequestId.NONE,
                operation,
                (_, result) -> callback.accept(result));
    }

    private void proposeFailure(long sequence, Failure failure) {
        leadership.propose(
                new Command.FailSends(mailbox.id, mailbox.epoch, route.destination, route.id, sequence, failure, true));
        stopped = true;
    }
}
