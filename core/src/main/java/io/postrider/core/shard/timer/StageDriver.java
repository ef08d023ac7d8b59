package io.postrider.core.shard.timer;

import io.postrider.core.context.TimeSettings;
import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardClock;
import io.postrider.core.shard.timer.apply.StageApplier;
import io.postrider.core.shard.timer.state.PendingWaits;
import io.postrider.core.shard.timer.state.Stage;
import io.postrider.core.state.Command;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.MarkInterval;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.TimeFlags;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.MessageRun;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Cancellable;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the release limit of each mailbox with several inputs at its frontier plus its tolerance. The limit is raised just ahead of
 * the batch that needs it, so a message is staged only while an input is really behind.
 */
public final class StageDriver {
    /** Covers the time until a batch is in an entry. */
    private static final int LIMIT_MARGIN_MS = 25;

    private static final int MIN_CHECK_INTERVAL_MS = 4;

    /** Exceeds a round trip between regions, which is the error of a batch's time of creation. */
    private static final int MAX_TRANSIT_MS = 500;

    public final GatewayMonitor gateways;

    private final Leadership leadership;
    private final TimeSettings settings;
    private final InputTracker inputs;
    private final Long2ObjectOpenHashMap<Merge> merges = new Long2ObjectOpenHashMap<>();

    private static final class Merge {
        final Mailbox mailbox;
        int proposedMark;
        long nextPreparationMs;

        @Nullable
        OperationWaits operationWaits;

        Cancellable check = Cancellable.NONE;

        Merge(Mailbox mailbox) {
            this.mailbox = mailbox;
            proposedMark = mailbox.releaseMark;
        }
    }

    StageDriver(Leadership leadership, InputTracker inputs) {
        this.leadership = leadership;
        this.inputs = inputs;
        gateways = new GatewayMonitor(leadership);
        settings = leadership.context.settings().time();
    }

    /** Returns whether {@code operation} takes a position in the mailbox's order, and must wait for staged messages. */
    public boolean blocksOperation(Mailbox mailbox, Operation operation, RequestId requestId) {
        Merge merge = mailbox.getStagedCount() == 0 ? null : merges.get(mailbox.id);
        // The promise of the mailbox that has an effect may be the awaited one.
        if (merge == null
                || requestId.sessionId() < 0
                || !StageApplier.getOrder(operation).isWaiting()
                || (operation instanceof Operation.OpenSubscription open
                        && mailbox.findSubscription(open.name()) != null)) {
            return false;
        }
        if (merge.operationWaits == null) {
            merge.operationWaits = new OperationWaits(leadership, mailbox, listOperationWaits(mailbox));
        }
        return merge.operationWaits.blocksOperation(operation, requestId);
    }

    List<PendingWaits.OperationWait> listOperationWaits(Mailbox mailbox) {
        Merge merge = mailbox.hasMerge ? merges.get(mailbox.id) : null;
        if (merge != null && merge.operationWaits != null) {
            return merge.operationWaits.listWaits();
        }
        PendingWaits inherited = mailbox.moveHold == null || mailbox.stage == null ? null : mailbox.moveHold.waits();
        return inherited == null ? List.of() : inherited.operations();
    }

    void onMailboxChanged(Mailbox mailbox) {
        if (mailbox.isMerging() != mailbox.hasMerge) {
            removeMailbox(mailbox);
            if (mailbox.isMerging()) {
                mailbox.hasMerge = true;
                merges.put(mailbox.id, new Merge(mailbox));
            }
        }
    }

    void removeMailbox(Mailbox mailbox) {
        Merge merge = mailbox.hasMerge ? merges.remove(mailbox.id) : null;
        mailbox.hasMerge = false;
        if (merge != null) {
            merge.check.cancel();
        }
    }

    /** Precedes the proposal of {@code runs}. */
    public void prepareRuns(Slice runs) {
        if (merges.isEmpty()) {
            return;
        }
        long nowMs = leadership.clock.getNowMs();
        int end = runs.offset() + runs.length();
        for (int position = runs.offset(); position < end; position = MessageRun.findEnd(runs.array(), position)) {
            Merge merge = merges.get(LittleEndian.getLong(runs.array(), position + MessageRun.MAILBOX_ID));
            if (merge != null && nowMs >= merge.nextPreparationMs) {
                prepareMessages(merge, nowMs);
            }
        }
    }

    /** Precedes the proposal of a commit that delivers a send within the shard. */
    public void prepareDelivery(Mailbox destination) {
        Merge merge = destination.hasMerge ? merges.get(destination.id) : null;
        if (merge != null && leadership.clock.getNowMs() >= merge.nextPreparationMs) {
            prepareMessages(merge, leadership.clock.getNowMs());
        }
    }

    /** Asks the idle inputs when half of the tolerance is used up, so that their answers precede its end. */
    private void prepareMessages(Merge merge, long nowMs) {
        Mailbox mailbox = merge.mailbox;
        int toleranceMs = mailbox.getToleranceMs();
        long presentMs = nowMs + mailbox.clockOffsetMs;
        Frontier frontier = renewPromises(merge);
        // The lead of a mailbox that is about to move must last until its next leader has answers.
        if (mailbox.getExpectedLimitMs() < presentMs + (mailbox.moves.isEmpty() ? LIMIT_MARGIN_MS : toleranceMs / 2)) {
            raiseLimit(merge, frontier);
        }
        long raiseDelayMs = mailbox.getExpectedLimitMs() - presentMs - Math.min(LIMIT_MARGIN_MS - 1, toleranceMs / 2);
        long queryDelayMs = Math.max(
                frontier.timeMs + toleranceMs / 2 + 1 - presentMs, Math.max(toleranceMs / 16, LIMIT_MARGIN_MS));
        merge.nextPreparationMs = nowMs + Math.clamp(raiseDelayMs, 1, queryDelayMs);
    }

    /** A deferred query must not wait for the next message, which would then be staged. */
    private Frontier renewPromises(Merge merge) {
        Mailbox mailbox = merge.mailbox;
        int toleranceMs = mailbox.getToleranceMs();
        long presentMs = leadership.clock.getNowMs() + mailbox.clockOffsetMs;
        Frontier frontier = inputs.computeFrontier(mailbox, presentMs - toleranceMs / 4, toleranceMs / 2);
        if (frontier.hasDeferredQuery && mailbox.stage == null) {
            merge.check.cancel();
            merge.check = leadership.schedule(LIMIT_MARGIN_MS, () -> renewPromises(merge));
        }
        return frontier;
    }

    /**
     * Returns 0 if the arrival of {@code runs}, which have no stamps, stands for their send time. Otherwise returns a time on the
     * shard's clock before which they were not sent.
     */
    public long findWatermarkMs(Slice runs, boolean hasNewGateway, DataRequest.Append request) {
        long nowMs = leadership.clock.getNowMs();
        long earliestSendMs = findEarliestSendMs(request, nowMs);
        long watermarkMs = nowMs;
        int end = runs.offset() + runs.length();
        for (int position = runs.offset(); position < end; position = MessageRun.findEnd(runs.array(), position)) {
            Mailbox mailbox =
                    leadership.state.findMailbox(LittleEndian.getLong(runs.array(), position + MessageRun.MAILBOX_ID));
            Channel channel = mailbox == null || !mailbox.affectsTimers()
                    ? null
                    : mailbox.channels.findById(LittleEndian.getInt(runs.array(), position + MessageRun.CHANNEL_ID));
            if (mailbox != null && channel != null) {
                boolean isDelayed = inputs.clients.isGatewayDelayed(channel);
                boolean isUnknown = (hasNewGateway && channel.client != null) || isDelayed;
                long timeMs = TimerHolds.predictWatermarkMs(leadership.clock, mailbox);
                if (isUnknown) {
                    long servedMs = isDelayed || channel.client == null || mailbox.history == null
                            ? 0
                            : gateways.getServedTimeMs(channel.client);
                    timeMs = servedMs == 0
                            ? mailbox.lastEventTimeMs
                            : Math.max(mailbox.lastEventTimeMs, Math.min(timeMs, servedMs + mailbox.clockOffsetMs));
                }
                if (mailbox.history != null) {
                    gateways.watchClient(channel.client);
                    request.registrations().forEach(registration -> gateways.watchClient(registration.client()));
                }
                watermarkMs = Math.min(
                        Math.min(watermarkMs, earliestSendMs),
                        isUnknown
                                ? Math.min(timeMs - mailbox.clockOffsetMs, nowMs - ShardClock.TOLERATED_DELAY_MS - 1)
                                : timeMs - mailbox.clockOffsetMs);
            }
        }
        return watermarkMs >= nowMs - ShardClock.TOLERATED_DELAY_MS ? 0 : Math.max(1, watermarkMs);
    }

    /** Only a due timer queries a gateway, so a mailbox with nothing but retention relies on what {@code request} shows of its delay. */
    private long findEarliestSendMs(DataRequest.Append request, long nowMs) {
        DataResponse.LeaderTime sentAfter = request.sentAfter();
        boolean isLate = sentAfter != null
                && sentAfter.term() == leadership.term
                && nowMs - sentAfter.clockMs() > MAX_TRANSIT_MS;
        return (sentAfter != null && isLate ? sentAfter.clockMs() : nowMs) - request.gatewayWaitMs();
    }

    /** Releases what the frontier permits, and keeps checking while messages are staged. */
    void checkStage(Mailbox mailbox) {
        Stage stage = mailbox.stage;
        Merge merge = stage == null ? null : merges.get(mailbox.id);
        if (stage == null || merge == null) {
            return;
        }
        merge.check.cancel();
        int toleranceMs = mailbox.getToleranceMs();
        long presentMs = leadership.clock.getNowMs() + mailbox.clockOffsetMs;
        long waitedMs = presentMs - Math.max(stage.getFirstTimeMs(), mailbox.getExpectedLimitMs());
        // Only a new limit from current promises confirms provisional channels.
        long targetMs = mailbox.provisionalSinceMs != 0
                ? presentMs
                : Math.min(presentMs, stage.getMaxTimeMs()) - toleranceMs / 4;
        Frontier frontier = inputs.computeFrontier(mailbox, targetMs, waitedMs < toleranceMs ? toleranceMs / 2 : 0);
        if (!mailbox.affectsTimers() || mailbox.inputPauseCount != 0) {
            // Relays need not answer a mailbox whose timers are gone. A deletion's pause stops their promises.
            frontier = new Frontier(Math.max(presentMs, stage.getMaxTimeMs()), 0, 0, 0);
            frontier.addMark(mailbox.affectsTimers() ? TimeFlags.createMark(Uncertainty.OUTAGE) : TimeFlags.NO_MARK);
        }
        if (frontier.timeMs + toleranceMs >= stage.getFirstTimeMs()) {
            raiseLimit(merge, frontier);
        }
        long delayMs = Math.clamp(waitedMs / 4, MIN_CHECK_INTERVAL_MS, settings.maxQueryIntervalMs());
        merge.check = leadership.schedule(delayMs, () -> checkStage(mailbox));
    }

    /** Precedes a tick at the frontier. */
    void prepareTick(Mailbox mailbox, Frontier frontier) {
        Merge merge = mailbox.hasMerge ? merges.get(mailbox.id) : null;
        if (merge != null) {
            raiseLimit(merge, frontier);
        }
    }

    private void raiseLimit(Merge merge, Frontier frontier) {
        Mailbox mailbox = merge.mailbox;
        long limitMs = frontier.timeMs + mailbox.getToleranceMs();
        // After the tolerance has decreased, the limit that confirms provisional channels need not exceed the last one.
        boolean confirmsChannels = mailbox.stage != null
                && mailbox.provisionalSinceMs != 0
                && frontier.timeMs >= mailbox.provisionalSinceMs;
        if ((frontier.timeMs <= 0 && mailbox.stage == null)
                || (limitMs <= mailbox.getExpectedLimitMs() && !confirmsChannels)) {
            return;
        }
        mailbox.proposedLimitMs = Math.max(mailbox.proposedLimitMs, limitMs);
        List<MarkInterval> marks = frontier.listNewMarks(mailbox, limitMs);
        Command command = new Command.RaiseLimit(mailbox.id, limitMs, frontier.mark, marks);
        if (mailbox.stage == null) {
            leadership.proposeLazily(command);
        } else {
            leadership.propose(command);
        }
        if (frontier.mark != merge.proposedMark
                || !marks.isEmpty()
                || mailbox.pendingMarks.endsBefore(frontier.timeMs)) {
            merge.proposedMark = frontier.mark;
            // Predicted records would have the earlier marks, and lack the tick at the end of an interval.
            mailbox.predictionBarrier = leadership.entries.getStartedEntryCount();
        }
    }
}
