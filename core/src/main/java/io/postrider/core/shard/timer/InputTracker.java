package io.postrider.core.shard.timer;

import io.postrider.core.context.TimeSettings;
import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.apply.ClockAligner;
import io.postrider.core.shard.timer.apply.StageApplier;
import io.postrider.core.shard.timer.state.HandOver;
import io.postrider.core.shard.timer.state.InputProgress;
import io.postrider.core.shard.timer.state.PendingWaits;
import io.postrider.core.state.Command;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.model.TimeFlags;
import io.postrider.protocol.model.Uncertainty;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Computes the frontier of a mailbox from the promises of its inputs, and asks those that are behind. */
final class InputTracker {
    /** A mailbox with more channels is scanned at most once per millisecond for each such number. */
    private static final int CHANNELS_PER_SCAN_MS = 1000;

    private static final int MAX_QUERIES_PER_SCAN = 8192;

    /** Every input of a busy mailbox has a shorter one. */
    private static final int MIN_CARRIED_WAIT_MS = 250;

    final ClientPromises clients;

    private final Leadership leadership;
    private final TimeSettings settings;
    private final InputQueries queries;
    private final LinkPromises links;
    private final Long2ObjectOpenHashMap<Scan> recentScans = new Long2ObjectOpenHashMap<>();

    /** {@code targetMs} is the highest of the calls that have reused it, which the next scan must serve too. */
    private record Scan(Frontier frontier, long expiryMs, long targetMs) {}

    /** {@code listener} gets a mailbox whose frontier may have advanced. */
    InputTracker(Leadership leadership, Consumer<Mailbox> listener) {
        this.leadership = leadership;
        settings = leadership.context.settings().time();
        queries = new InputQueries(leadership, listener);
        clients = new ClientPromises(leadership, queries);
        links = new LinkPromises(leadership, queries);
    }

    /** See {@link Frontier} for the parameters. The caller must repeat the call until the frontier has reached {@code targetMs}. */
    Frontier computeFrontier(Mailbox mailbox, long targetMs, long graceMs) {
        long nowMs = leadership.clock.getNowMs();
        List<Channel> channels = mailbox.channels.listInputCandidates();
        long scanIntervalMs = Math.max(channels.size() / CHANNELS_PER_SCAN_MS, queries.measurePressureDelayMs(mailbox));
        Scan recent = scanIntervalMs == 0 ? null : recentScans.get(mailbox.id);
        if (recent != null && nowMs < recent.expiryMs()) {
            if (targetMs > recent.targetMs()) {
                recentScans.put(mailbox.id, new Scan(recent.frontier(), recent.expiryMs(), targetMs));
            }
            return recent.frontier();
        }
        Frontier frontier = new Frontier(
                nowMs + mailbox.clockOffsetMs,
                recent == null ? targetMs : Math.max(targetMs, recent.targetMs()),
                graceMs,
                MAX_QUERIES_PER_SCAN);
        frontier.hasWallError = ClockAligner.hasWallError(
                mailbox, nowMs, leadership.context.loop().getWallClockMs());
        int maxLagMs = mailbox.getMaxLagMs(settings.maxLagMs());
        for (int index = 0; index < channels.size(); index++) {
            Channel channel = channels.get(index);
            if (channel.isInput()) {
                addInput(frontier, mailbox, channel, maxLagMs, nowMs);
            }
        }
        HandOver slowestHandOver = null;
        for (int index = 0; index < mailbox.getHandOvers().size(); index++) {
            long previousMs = frontier.timeMs;
            addHandOver(frontier, mailbox, mailbox.getHandOvers().get(index), maxLagMs, nowMs);
            slowestHandOver =
                    frontier.timeMs < previousMs ? mailbox.getHandOvers().get(index) : slowestHandOver;
        }
        leadership.messages.recordSlowestInput(mailbox, frontier.slowestChannel, slowestHandOver);
        if (frontier.timeMs < Math.min(frontier.targetMs, nowMs + mailbox.clockOffsetMs - AwaitedInputs.MIN_LAG_MS)) {
            mailbox.awaitedInput = AwaitedInputs.describeInput(mailbox, frontier.slowestChannel, slowestHandOver);
        } else if (mailbox.awaitedInput != null
                && frontier.timeMs >= nowMs + mailbox.clockOffsetMs - AwaitedInputs.MIN_LAG_MS) {
            mailbox.awaitedInput = null;
        }
        if (frontier.hasWallError && !frontier.awaitsAlignment && !frontier.awaitsRelayClock) {
            queries.proposeOnce(mailbox, new Command.ConfirmClock(mailbox.id));
        }
        if (mailbox.isMerging()) {
            // An earlier message would get this time anyway.
            frontier.timeMs = Math.max(frontier.timeMs, mailbox.lastEventTimeMs - mailbox.getToleranceMs());
        }
        if (scanIntervalMs > 0) {
            recentScans.put(mailbox.id, new Scan(frontier, nowMs + scanIntervalMs, targetMs));
        }
        return frontier;
    }

    static List<PendingWaits.InputWait> listWaits(Mailbox mailbox) {
        List<PendingWaits.InputWait> waits = new ArrayList<>(0);
        for (Channel channel : mailbox.channels.listInputCandidates()) {
            InputProgress progress = channel.progress;
            if (progress != null && progress.stalledMs > MIN_CARRIED_WAIT_MS && channel.isInput()) {
                waits.add(new PendingWaits.InputWait(channel.id, progress.awaitedMs, progress.stalledMs));
            }
        }
        return waits;
    }

    void restoreWaits(Mailbox mailbox, List<PendingWaits.InputWait> waits) {
        for (PendingWaits.InputWait wait : waits) {
            Channel channel = mailbox.channels.findById(wait.channelId());
            if (channel != null) {
                InputProgress progress = channel.getOrCreateProgress();
                progress.awaitedMs = wait.awaitedMs();
                progress.stalledMs = wait.stalledMs();
                progress.countedAtMs = leadership.clock.getNowMs();
            }
        }
    }

    void removeMailbox(Mailbox mailbox) {
        recentScans.remove(mailbox.id);
    }

    private void addHandOver(Frontier frontier, Mailbox mailbox, HandOver handOver, int maxLagMs, long nowMs) {
        if (hasSuccessor(frontier, mailbox, handOver, nowMs)) {
            queries.proposeOnce(mailbox, new Command.EndHandOver(mailbox.id, handOver));
        } else if (nowMs + mailbox.clockOffsetMs - handOver.savedAtMs() > maxLagMs
                || handOver.timeMs() < leadership.messages.getAbandonedTimeMs(mailbox)) {
            frontier.addMark(TimeFlags.createMark(Uncertainty.OUTAGE));
        } else {
            frontier.timeMs = Math.min(frontier.timeMs, handOver.timeMs());
            frontier.tentativeMs = Math.min(frontier.tentativeMs, handOver.timeMs());
        }
    }

    /** An open channel is not enough, because it can be that of an earlier instance, whose client has ended. */
    private boolean hasSuccessor(Frontier frontier, Mailbox mailbox, HandOver handOver, long nowMs) {
        Channel channel = mailbox.channels.findBySender(
                new SenderIdentity(SenderIdentity.Kind.NAMED, handOver.successor(), 0, ""));
        if (channel == null || channel.id == handOver.channelId()) {
            return false;
        }
        if (channel.isBound() && channel.getLastStampMs() + channel.getOffsetMs() > handOver.timeMs()) {
            return true;
        }
        InputProgress progress = channel.progress;
        // After getLastSequence, only the first message can report how long that call has waited.
        boolean isOnlyQueried = channel.getLastStampMs() == 0 && (progress == null || !progress.hasChannel);
        if (isOnlyQueried && progress != null) {
            progress.isCovered = false;
        }
        long timeMs = channel.isInput() ? clients.findTimeMs(frontier, mailbox, channel, nowMs) : Frontier.EXCLUDED;
        return !isOnlyQueried && timeMs != Frontier.EXCLUDED && timeMs > handOver.timeMs();
    }

    private void addInput(Frontier frontier, Mailbox mailbox, Channel channel, int maxLagMs, long nowMs) {
        long timeMs = channel.isLink()
                ? links.findTimeMs(frontier, mailbox, channel, nowMs)
                : clients.findTimeMs(frontier, mailbox, channel, nowMs);
        if (mailbox.stage != null && timeMs < frontier.targetMs) {
            timeMs = Math.max(timeMs, StageApplier.findLastStagedMs(mailbox, channel));
        }
        InputProgress progress = channel.progress;
        if ((progress != null && isLost(progress, maxLagMs, timeMs, frontier.targetMs, nowMs))
                || (timeMs < frontier.targetMs && isAbandonedForHeap(mailbox, channel, timeMs))) {
            frontier.addMark(TimeFlags.createMark(Uncertainty.OUTAGE));
        } else if (timeMs < frontier.targetMs
                && !channel.isLink()
                && mailbox.isInCycle
                && TimerHolds.isRefusing(leadership.clock, mailbox)) {
            // A full cycle must drain before it takes more, and could not while it awaits the refused messages.
            frontier.addMark(TimeFlags.createMark(Uncertainty.BUSY_CYCLE));
        } else if (timeMs != Frontier.EXCLUDED) {
            frontier.slowestChannel = timeMs < frontier.timeMs ? channel : frontier.slowestChannel;
            frontier.timeMs = Math.min(frontier.timeMs, timeMs);
            if (channel.isLink() && timeMs < frontier.targetMs) {
                frontier.addLaggingLink(LinkPromises.describeLink(mailbox, channel, timeMs));
            } else {
                frontier.tentativeMs = Math.min(frontier.tentativeMs, timeMs);
            }
        }
    }

    private boolean isAbandonedForHeap(Mailbox mailbox, Channel channel, long timeMs) {
        return leadership.messages.isTimerRefusalOverdue(mailbox)
                || (timeMs < leadership.messages.getAbandonedTimeMs(mailbox)
                        && !StageApplier.hasStagedEvent(mailbox, channel));
    }

    /** Returns whether the input has needed over {@code maxLagMs} for one time, and has not caught up since. */
    private boolean isLost(InputProgress progress, int maxLagMs, long timeMs, long targetMs, long nowMs) {
        boolean wasLost = progress.stalledMs > maxLagMs;
        long elapsedMs = Math.min(nowMs - progress.countedAtMs, 2L * settings.maxQueryIntervalMs());
        progress.countedAtMs = nowMs;
        if (timeMs >= progress.awaitedMs || (wasLost && timeMs >= targetMs)) {
            progress.stalledMs = 0;
            progress.awaitedMs = targetMs;
        } else if (wasLost) {
            progress.awaitedMs = targetMs;
        } else if (!leadership.clock.isDelayed(nowMs)) {
            progress.stalledMs += elapsedMs;
        }
        return progress.stalledMs > maxLagMs;
    }
}
