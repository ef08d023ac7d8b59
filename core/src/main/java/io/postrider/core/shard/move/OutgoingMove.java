package io.postrider.core.shard.move;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.HeapAccount;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.MailboxWriter;
import io.postrider.core.shard.group.LanePolicy;
import io.postrider.core.shard.move.state.Departure;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.warmup.RunSampler;
import io.postrider.core.state.Command;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DirectoryRequest.NamedLocation;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.rpc.RunSample;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.TcpSlowStart;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The source's side of one move: reserve, copy in rounds while the mailbox serves, depart, and deliver the remainder.
 *
 * <p>None of this progress is replicated. A new leader reserves again, or copies a departed mailbox from the start.
 */
public final class OutgoingMove {
    static final long STALL_TIMEOUT_MS = 15_000;
    private static final long PROGRESS_CHECK_INTERVAL_MS = 2000;
    private static final int ROUNDS_BEFORE_THROTTLING = 6;
    private static final int MAX_ROUNDS = 10;

    /** A round that takes this long indicates a slow link, on which the remainder would lengthen the pause. */
    private static final long SLOW_ROUND_MS = 50;

    private static final long MAX_TIMER_WAIT_MS = 15_000;
    /** After this wait for handlers or timers, repeating the copy costs less than blocking the node's other moves. */
    private static final long MAX_WAIT_WITH_COPY_MS = 1000;

    private static final long MAX_DRAIN_MS = 50;
    private static final long MAX_DRAINED_BYTES = 4 << 20;

    /** This pressure means that under a fifth of a core is idle. */
    private static final long SATURATED_PRESSURE_NS = TimeUnit.MILLISECONDS.toNanos(40);

    private static final long MAX_EVACUATED_BYTES = 16 << 20;
    /** A stage of this many chunks may move, however small the heap is. */
    private static final int MIN_STAGE_CHUNK_COUNT = 128;

    public final Mailbox mailbox;
    final long moveId;
    public final int destinationShardId;

    final MoveSteps steps;

    private final StreamWait streamWait;
    private final Leadership leadership;
    private final MoveDriver driver;
    private final MoveLink link;
    private final HandlerWait handlerWait;

    private Phase phase = Phase.QUEUED;
    private long startMs;
    private Cancellable reservation = Cancellable.NONE;
    Cancellable heapReservation = Cancellable.NONE;
    private Cancellable catchUpWait = Cancellable.NONE;
    private Cancellable stallCheck = Cancellable.NONE;
    private @Nullable MailboxTransfer transfer;
    private long reservationId;
    private int roundCount;
    private long roundStartMs;
    private long roundBytes = Long.MAX_VALUE;
    /** The size of the mailbox's messages that are proposed and not yet applied. They would join the remainder. */
    private long proposedBytes;

    private long firstHandlerWaitMs = Long.MAX_VALUE;
    private long lastHandlerWaitMs;
    /** Whether the move has released its part of the heap quota, and must queue again before it copies. */
    private boolean isHeapReleased;

    private boolean wasCopyDiscarded;
    private boolean wasReservationSlow;
    boolean isBusy;
    private boolean hasAwaitedGap;
    private boolean isEvacuating;
    private boolean areAppendsApplied;
    private @Nullable Cancellable drainTimer;

    /** The progress of the move. */
    enum Phase {
        QUEUED,
        RESERVING,
        COPYING,
        DEPARTING,
        ABORTING
    }

    OutgoingMove(Leadership leadership, MoveDriver driver, Mailbox mailbox) {
        this.leadership = leadership;
        this.driver = driver;
        this.mailbox = mailbox;
        moveId = mailbox.moveId;
        destinationShardId = mailbox.moves.getFirst().move().destinationShardId();
        link = driver.getLink(destinationShardId);
        startMs = leadership.getMonotonicMs();
        lastHandlerWaitMs = startMs;
        handlerWait = new HandlerWait(mailbox);
        streamWait = new StreamWait(leadership);
        steps = new MoveSteps(leadership);
    }

    public String getPhaseName() {
        return phase.name().toLowerCase(Locale.ROOT);
    }

    public long getElapsedMs() {
        return leadership.getMonotonicMs() - startMs;
    }

    boolean isQueued() {
        return phase == Phase.QUEUED;
    }

    public long getLastProgressMs() {
        if (isQueued()) {
            // The heap quota cannot stall the queue, because a move that waits releases its part.
            return link.getLastProgressMs();
        }
        return transfer == null ? startMs : Math.max(lastHandlerWaitMs, transfer.getLastProgressMs());
    }

    public long getIdleMs() {
        return leadership.getMonotonicMs() - getLastProgressMs();
    }

    void requestAdmission() {
        if (CatchUpWait.isCatchingUp(leadership, mailbox)) {
            steps.beginStep("catch-up");
            catchUpWait = CatchUpWait.start(leadership, mailbox, () -> {
                steps.beginStep("queue");
                enqueueMove();
            });
        } else {
            enqueueMove();
        }
    }

    private void enqueueMove() {
        if (!abortIfStageIsTooLarge()) {
            driver.admission.enqueueMove(this);
        }
    }

    void awaitTurn() {
        if (isQueued()) {
            link.enqueueMove(this, mailbox.moves.getFirst().requestId().sessionId());
        }
    }

    void start() {
        if (transfer != null) {
            phase = Phase.COPYING;
            lastHandlerWaitMs = leadership.getMonotonicMs();
            advance();
            return;
        }
        phase = Phase.RESERVING;
        startMs = leadership.getMonotonicMs();
        for (Group group : mailbox.groups) {
            handlerWait.addGroup(group);
            driver.scheduler.requestCommit(group, group.getStartedOffset());
        }
        isBusy = StreamWait.mayHaveStream(mailbox);
        isEvacuating = isThrottled();
        isEvacuating = mayEvacuate(MailboxWriter.estimateCopyBytes(mailbox));
        if (!isEvacuating) {
            driver.throttledMailboxIds.remove(mailbox.id);
        }
        if (isBusy && !isEvacuating && !isSaturated(leadership)) {
            // Between batches the inbox has no sample for the warm-up. The batch's response also starts the sender's
            // connection.
            steps.beginStep("sample");
            reservation = link.announceReservation();
            streamWait.awaitAcceptance(this::reserveDestination);
        } else {
            reserveDestination();
        }
        stallCheck = leadership.schedule(PROGRESS_CHECK_INTERVAL_MS, this::checkProgress);
    }

    private void reserveDestination() {
        steps.beginStep("reserve");
        roundStartMs = leadership.getMonotonicMs();
        List<GroupSpec> groups = Arrays.stream(mailbox.groups)
                .map(group -> group.getLatestDefinition().toSpec())
                .toList();
        List<RunSample> samples =
                isEvacuating || !deservesWarmUp(leadership, mailbox) ? List.of() : RunSampler.copySamples(mailbox);
        long heapBytes = HeapAccount.measureArrival(mailbox);
        reservation.cancel();
        reservation = link.sendReservation(
                new DataRequest.Reserve(
                        mailbox.id,
                        moveId,
                        mailbox.name,
                        leadership.context.shardId(),
                        leadership.context.node(),
                        groups,
                        mailbox.controller,
                        samples,
                        listDestinations(),
                        (int) leadership.rates.estimateCostPercent(mailbox),
                        isThrottled(),
                        heapBytes),
                !samples.isEmpty(),
                response -> onReserved(response, heapBytes));
    }

    /** Omits the routes that this leader has not used, whose lookups would delay the move in vain. */
    private List<NamedLocation> listDestinations() {
        List<NamedLocation> destinations = new ArrayList<>();
        for (Route route : mailbox.getRoutes()) {
            Mailbox local = leadership.state.findMailbox(route.destinationId);
            MailboxLocation location = local != null
                    ? leadership.state.getLocation(local)
                    : leadership.context.cluster().getCachedLocation(route.destination);
            if (location != null && destinations.size() < ArrivalServer.MAX_DESTINATIONS) {
                destinations.add(new NamedLocation(route.destination, location));
            }
        }
        return destinations;
    }

    /** Starts the next round or proposes the departure, if the current round and the running handlers are done. */
    void advance() {
        if (phase != Phase.COPYING || transfer == null || transfer.isBusy() || streamWait.isWaiting()) {
            return;
        }
        if (drainTimer != null) {
            departIfDrained();
            return;
        }
        if (abortIfStageIsTooLarge()) {
            return;
        }
        if (isHeapReleased) {
            requeueAfterWait();
            return;
        }
        // A wait for a gap ends with a proposed batch, and another round for that batch would miss the gap.
        long remainingBytes = transfer.estimateRemainingBytes() + (hasAwaitedGap ? 0 : proposedBytes);
        int chunkBytes = leadership.context.settings().chunkBytes();
        // A mailbox above TCP's initial window gets a round, which widens the window before the pause.
        boolean isRemainderSmall = (mayDrainWithoutRound()
                        ? transfer.estimateRemainingBytes() - mailbox.inbox.getByteCount()
                        : remainingBytes)
                <= (roundCount == 0 ? Math.min(chunkBytes, TcpSlowStart.INITIAL_WINDOW_BYTES) : 4L * chunkBytes);
        boolean hasOutgrownReservation = transfer.hasOutgrownReservation();
        if (!hasOutgrownReservation && tryEvacuate(remainingBytes)) {
            handlerWait.abandonRuns();
            proposeDeparture();
        } else if (hasOutgrownReservation
                || ((!isRemainderSmall || (isLinkSlow() && transfer.hasOutboxOutgrownWindow()))
                        && roundCount < MAX_ROUNDS)) {
            // A starved timer may await the messages that throttling would refuse.
            if ((++roundCount > ROUNDS_BEFORE_THROTTLING || !isConverging(remainingBytes)) && !awaitsTimer()) {
                driver.throttledMailboxIds.add(mailbox.id);
            }
            roundBytes = remainingBytes;
            roundStartMs = leadership.getMonotonicMs();
            steps.beginStep("copy");
            transfer.copyRound(this::advance, this::abortMove);
        } else if (awaitsTimer()) {
            recordHandlerWait(transfer);
        } else if (isBusy && !hasAwaitedGap && !isThrottled()) {
            hasAwaitedGap = true;
            steps.beginStep("senders");
            streamWait.awaitGap(this::advance);
        } else if (!handlerWait.tryStopGroups(getElapsedMs())) {
            recordHandlerWait(transfer);
        } else if (mailbox.inbox.getByteCount() <= MAX_DRAINED_BYTES
                && (isLinkSlow() || (isBusy && hasOnlyFastGroups(leadership, mailbox)))) {
            startDraining();
        } else {
            proposeDeparture();
        }
    }

    /**
     * Each step takes hundreds of milliseconds while the mailbox saturates this machine. Its messages then wait less at their senders,
     * and the destination gets the whole backlog as the remainder.
     */
    private boolean tryEvacuate(long remainingBytes) {
        boolean wasEvacuating = isEvacuating;
        isEvacuating = mayEvacuate(remainingBytes);
        if (isEvacuating) {
            driver.throttledMailboxIds.add(mailbox.id);
        } else if (wasEvacuating) {
            driver.throttledMailboxIds.remove(mailbox.id);
        }
        return isEvacuating;
    }

    private boolean mayEvacuate(long remainingBytes) {
        return (isEvacuating || isSaturated(leadership))
                && isEvacuable(leadership, mailbox, remainingBytes)
                && !awaitsTimer();
    }

    /** Returns whether a move that started now would evacuate {@code mailbox}. */
    static boolean wouldEvacuate(Leadership leadership, MoveDriver driver, Mailbox mailbox) {
        return isSaturated(leadership)
                && isEvacuable(leadership, mailbox, MailboxWriter.estimateCopyBytes(mailbox))
                && !driver.scheduler.timers.isStarved(mailbox)
                && !CatchUpWait.isCatchingUp(leadership, mailbox);
    }

    private static boolean isEvacuable(Leadership leadership, Mailbox mailbox, long remainingBytes) {
        return (StreamWait.mayHaveStream(mailbox) || deservesWarmUp(leadership, mailbox))
                && remainingBytes <= MAX_EVACUATED_BYTES
                && hasOnlyFastGroups(leadership, mailbox);
    }

    private static boolean deservesWarmUp(Leadership leadership, Mailbox mailbox) {
        return mailbox.countRecentMessages() >= leadership.context.settings().busyMessageCount();
    }

    /** Returns false if the move has its reservation. */
    boolean tryCancelEvacuation() {
        boolean isUnreserved = transfer == null;
        isEvacuating &= !isUnreserved;
        return isUnreserved;
    }

    /** A round would cost a slow link's round trip, and copy only messages that the handlers consume before the departure. */
    private boolean mayDrainWithoutRound() {
        return roundCount == 0
                && wasReservationSlow
                && isBusy
                && hasOnlyFastGroups(leadership, mailbox)
                && mailbox.history == null
                && mailbox.subscriptions.isEmpty()
                && mailbox.inbox.getByteCount() <= leadership.context.settings().chunkBytes();
    }

    private boolean isThrottled() {
        return driver.throttledMailboxIds.contains(mailbox.id);
    }

    private static boolean isSaturated(Leadership leadership) {
        return leadership.context.loop().getPressureDelayNs() >= SATURATED_PRESSURE_NS;
    }

    private boolean awaitsTimer() {
        return driver.scheduler.timers.isStarved(mailbox) && getElapsedMs() < MAX_TIMER_WAIT_MS;
    }

    private void recordHandlerWait(MailboxTransfer copy) {
        steps.beginStep(awaitsTimer() ? "timers" : "handlers");
        lastHandlerWaitMs = leadership.getMonotonicMs();
        firstHandlerWaitMs = Math.min(firstHandlerWaitMs, lastHandlerWaitMs);
        if (heapReservation != Cancellable.NONE
                && !wasCopyDiscarded
                && lastHandlerWaitMs - firstHandlerWaitMs >= MAX_WAIT_WITH_COPY_MS) {
            wasCopyDiscarded = true;
            roundCount = 0;
            roundBytes = Long.MAX_VALUE;
            hasAwaitedGap = false;
            driver.throttledMailboxIds.remove(mailbox.id);
            copy.discardCopy(this::releaseHeap, this::abortMove);
        }
    }

    void releaseHeap() {
        isHeapReleased |= heapReservation != Cancellable.NONE;
        heapReservation.cancel();
        heapReservation = Cancellable.NONE;
    }

    private void requeueAfterWait() {
        if (wasCopyDiscarded && (awaitsTimer() || !handlerWait.tryStopGroups(getElapsedMs()))) {
            lastHandlerWaitMs = leadership.getMonotonicMs();
        } else {
            isHeapReleased = false;
            phase = Phase.QUEUED;
            driver.admission.requeueMove(this);
        }
    }

    public void onBatchProposed(int byteCount, boolean isSenderConnecting) {
        proposedBytes += byteCount;
        if (transfer != null) {
            transfer.addCredit(2L * byteCount);
        }
        streamWait.onBatchProposed(isSenderConnecting);
        if (isEvacuating && phase == Phase.RESERVING) {
            driver.earlyThrottle.throttleIfDelaying(mailbox);
        }
    }

    void onBatchAccepted(int byteCount) {
        proposedBytes -= byteCount;
        streamWait.onBatchAccepted();
    }

    /** Returns whether new messages should wait for the departure. */
    boolean holdsMessages() {
        return drainTimer != null || phase == Phase.DEPARTING;
    }

    private boolean isLinkSlow() {
        return roundCount > 0 && transfer != null && transfer.getLastProgressMs() - roundStartMs >= SLOW_ROUND_MS;
    }

    private static boolean hasOnlyFastGroups(Leadership leadership, Mailbox mailbox) {
        return mailbox.hasGroups()
                && Arrays.stream(mailbox.groups)
                        .allMatch(group -> group.laneIndex == LanePolicy.SHARED_LANE
                                && group.error == null
                                && !group.awaitsHeapSpace
                                && !leadership.growth.isPaused(group));
    }

    /** A saturated source copies little faster than it accepts, so only throttling can end its rounds. */
    private boolean isConverging(long remainingBytes) {
        return remainingBytes
                <= Math.max(roundBytes / 2, 4L * leadership.context.settings().chunkBytes());
    }

    private void startDraining() {
        steps.beginStep("drain");
        drainTimer = leadership.schedule(MAX_DRAIN_MS, this::proposeDeparture);
        // The empty batch applies after all batches that are already proposed.
        leadership.propose(new Command.AppendRuns(Slice.EMPTY), 0, _ -> {
            areAppendsApplied = true;
            leadership.execute(this::advance);
        });
        for (Group group : mailbox.groups) {
            // Includes a batch that the predictor has yet to see.
            driver.scheduler.requestCommit(group, mailbox.inbox.getPredictedOffset() + 1);
        }
    }

    private void departIfDrained() {
        // Only on a slow link is it worth waiting for subscribers too.
        boolean isDrained = mailbox.inbox.getByteCount() <= TcpSlowStart.INITIAL_WINDOW_BYTES / 2
                || (!isLinkSlow()
                        && Arrays.stream(mailbox.groups)
                                .allMatch(group -> group.cursor == mailbox.inbox.getNextOffset()));
        if (areAppendsApplied && isDrained) {
            proposeDeparture();
            return;
        }
        for (Group group : mailbox.groups) {
            driver.scheduler.requestCommit(group, mailbox.inbox.getNextOffset());
        }
    }

    private void proposeDeparture() {
        steps.beginStep(isEvacuating ? "evacuate" : "depart");
        phase = Phase.DEPARTING;
        // The destination would repeat unconfirmed sends before it could deliver a new one.
        driver.outboxes.proposeConfirmations();
        leadership.propose(new Command.Depart(
                mailbox.id, moveId, reservationId, driver.scheduler.timers.prepareDeparture(mailbox)));
        stopDraining();
    }

    private void stopDraining() {
        if (drainTimer != null) {
            drainTimer.cancel();
            drainTimer = null;
        }
    }

    void deliver(Departure departure) {
        steps.beginStep("arrive");
        phase = Phase.DEPARTING;
        stallCheck.cancel();
        if (isBusy) {
            leadership.entries.onStreamRemoved();
        }
        if (transfer == null) {
            transfer = new MailboxTransfer(leadership, link, mailbox, destinationShardId, departure.reservationId(), 0);
        }
        // An unavailable destination must not block the moves to other shards.
        stallCheck = leadership.schedule(STALL_TIMEOUT_MS, heapReservation::cancel);
        transfer.copyRemainder(() -> {
            stallCheck.cancel();
            heapReservation.cancel();
            driver.onArrived(this, departure);
        });
    }

    void cancel() {
        phase = Phase.ABORTING;
        stopDraining();
        catchUpWait.cancel();
        streamWait.cancel();
        handlerWait.releaseGroups();
        reservation.cancel();
        heapReservation.cancel();
        stallCheck.cancel();
        if (transfer != null) {
            transfer.cancel();
        }
    }

    private void onReserved(Response response, long heapBytes) {
        if (response instanceof DataResponse.Reserved reserved) {
            phase = Phase.COPYING;
            wasReservationSlow = leadership.getMonotonicMs() - roundStartMs >= SLOW_ROUND_MS;
            reservationId = reserved.reservationId();
            transfer = new MailboxTransfer(leadership, link, mailbox, destinationShardId, reservationId, heapBytes);
            transfer.addCredit(isBusy ? leadership.context.settings().chunkBytes() : 0);
            advance();
        } else {
            abortMove((Failure) response);
        }
    }

    private void checkProgress() {

        advance();
        if (phase == Phase.DEPARTING) {
            return;
        }
        if (phase == Phase.RESERVING) {
            releaseHeap();
        }
        if (getIdleMs() < STALL_TIMEOUT_MS) {
            stallCheck = leadership.schedule(PROGRESS_CHECK_INTERVAL_MS, this::checkProgress);
        } else {
            abortStalledMove();
        }
    }

    /**
     * The stage is copied after the departure, and again from its start by each new leader. The garbage of a large one causes
     * collections, and thus elections, more often than a slow machine can finish the copy.
     */
    private boolean abortIfStageIsTooLarge() {
        long maxBytes = Math.max(
                leadership.growth.budget.getMaxMovingStageBytes(),
                (long) MIN_STAGE_CHUNK_COUNT * leadership.context.settings().chunkBytes());
        boolean isTooLarge = mailbox.getStagedBytes() > maxBytes;
        if (isTooLarge) {
            abortMove(new Failure(
                    ErrorCode.LIMIT_EXCEEDED,
                    "mailbox '" + mailbox.name + "' has " + mailbox.getStagedBytes()
                            + " bytes of messages that wait for a slower sender; a move can take " + maxBytes));
        }
        return isTooLarge;
    }

    void abortStalledMove() {
        abortMove(new Failure(
                ErrorCode.MOVE_ABORTED,
                "destination shard " + destinationShardId + " of '" + mailbox.name + "' did not answer for "
                        + STALL_TIMEOUT_MS + " ms"));
    }

    private void abortMove(Failure failure) {
        cancel();
        driver.heldAppends.releaseBatches(mailbox.id);
        leadership.propose(new Command.AbortMove(mailbox.id, moveId, failure));
    }
}
