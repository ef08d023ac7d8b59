package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.InputQueries.Reading;
import io.postrider.core.shard.timer.apply.ClockAligner;
import io.postrider.core.shard.timer.state.InputProgress;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MarkInterval;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.TimeFlags;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the time up to which a mailbox has all messages from another mailbox. Each stamp is a promise, and an idle relay is asked.
 *
 * <p>In a cycle, a promise gains only the lookahead with each query, which is too slow after an idle time. So an answer also has a
 * tentative time for each depth, which covers the causes within that many mailboxes upstream, and a Bloom filter of those mailboxes. At
 * a depth of over twice their number, the queries have passed each of them twice and found no earlier message, so that time holds.
 */
final class LinkPromises {
    private static final int MAX_STEP_WAIT_MS = 3000;
    private static final int MAX_DEPTH = 2 * Long.SIZE + 2;

    private final Leadership leadership;
    private final InputQueries queries;

    LinkPromises(Leadership leadership, InputQueries queries) {
        this.leadership = leadership;
        this.queries = queries;
    }

    private static long getMaskBit(Mailbox mailbox) {
        return 1L << HashCommon.murmurHash3(mailbox.id);
    }

    /** Returns the least event time of the channel's future messages, without the lag that has postponed no timer yet. */
    long findTimeMs(Frontier frontier, Mailbox mailbox, Channel channel, long nowMs) {
        InputProgress progress = channel.progress;
        if (progress != null && progress.isAbandoned && progress.sequence == channel.getLastSequence()) {
            return Frontier.EXCLUDED;
        }
        long stampMs = channel.getLastStampMs();
        int mark = channel.mark;
        if (progress != null && progress.promiseMs - measureNewLagMs(channel, progress) >= stampMs) {
            stampMs = progress.promiseMs - measureNewLagMs(channel, progress);
            mark = progress.answer == null ? mark : TimeFlags.forwardMark(progress.answer.mark());
            frontier.blockedMs = mailbox.isMerging() ? 0 : measureNewLagMs(channel, progress);
        }
        frontier.addMark(mark);
        if (progress != null && !progress.marks.isEmpty()) {
            long offsetMs = getOffsetMs(mailbox, channel) - mailbox.getLookaheadMs();
            progress.marks = progress.marks.removeEnded(mailbox.lastEventTimeMs - offsetMs);
            frontier.marks = frontier.marks.addIntervals(progress.marks.intervals(), offsetMs);
        }
        frontier.awaitsAlignment |= progress != null && progress.awaitsAlignment;
        long timeMs = stampMs <= 0 ? 0 : stampMs + getOffsetMs(mailbox, channel);
        boolean needsReading = frontier.hasWallError
                && channel.isBound()
                && (progress == null
                        || progress.answer == null
                        || progress.answer.maxStepMs() > ClockAligner.MAX_WALL_ERROR_MS);
        frontier.awaitsRelayClock |= needsReading;
        if ((timeMs < frontier.targetMs || needsReading)
                && queries.tryBeginQuery(frontier, channel.getOrCreateProgress(), nowMs)) {
            queryRelay(mailbox, channel, frontier.targetMs);
        }
        return timeMs;
    }

    /** {@code timeMs} is the result of {@link #findTimeMs}. */
    static Frontier.LaggingLink describeLink(Mailbox mailbox, Channel channel, long timeMs) {
        InputProgress progress = channel.progress;
        OperationResult.Promised answer =
                progress == null || progress.sequence != channel.getLastSequence() ? null : progress.answer;
        long answeredMs = progress == null || answer == null
                ? 0
                : answer.promiseMs() - measureNewLagMs(channel, progress) + getOffsetMs(mailbox, channel);
        return new Frontier.LaggingLink(timeMs, answeredMs, answer);
    }

    /** Returns the {@code tentativeLeadsMs} of a relay that promises {@code promiseMs}, and could promise {@code maxMs} without its links. */
    static List<Long> listTentativeLeads(Frontier frontier, long promiseMs, long maxMs) {
        List<Long> leadsMs = new ArrayList<>(0);
        for (long timeMs = maxMs; timeMs > promiseMs && leadsMs.size() <= MAX_DEPTH; ) {
            int depth = leadsMs.size();
            leadsMs.add(timeMs - promiseMs);
            for (Frontier.LaggingLink link : frontier.laggingLinks) {
                timeMs = Math.min(timeMs, Math.max(link.timeMs(), link.answeredMs() + getLeadMs(link.answer(), depth)));
            }
        }
        return leadsMs;
    }

    static long computeUpstreamMask(Mailbox relay, Frontier frontier) {
        long mask = getMaskBit(relay);
        for (Frontier.LaggingLink link : frontier.laggingLinks) {
            OperationResult.Promised answer = link.answer();
            mask |= answer == null ? 0 : answer.upstreamMask();
        }
        return mask;
    }

    private static long getLeadMs(OperationResult.@Nullable Promised answer, int depth) {
        return answer == null || depth >= answer.tentativeLeadsMs().size()
                ? 0
                : answer.tentativeLeadsMs().get(depth);
    }

    private static long measureNewLagMs(Channel channel, InputProgress progress) {
        return channel.isBound() ? Math.max(0, channel.measureNewBlockMs(progress.blockedMs)) : 0;
    }

    /** Returns what converts the channel's promises to event times. */
    private static long getOffsetMs(Mailbox mailbox, Channel channel) {
        return mailbox.getLookaheadMs()
                + (channel.isBound()
                        ? channel.getOffsetMs()
                        : channel.getOrCreateProgress().minOffsetMs + mailbox.clockOffsetMs);
    }

    private void queryRelay(Mailbox mailbox, Channel channel, long targetMs) {
        InputProgress progress = channel.getOrCreateProgress();
        long sequence = channel.getLastSequence();
        long startMs = leadership.clock.getNowMs();
        boolean hasOffset = channel.isBound() || progress.answer != null;
        long relayTargetMs = hasOffset
                ? targetMs - getOffsetMs(mailbox, channel) + measureNewLagMs(channel, progress)
                : Long.MAX_VALUE;
        Operation query = new Operation.GetPromise(mailbox.name, channel.id, relayTargetMs, mailbox.getMinTimeoutMs());
        leadership.callMailbox(channel.sender.identity().name(), 0, RequestId.NONE, query, (_, result) -> {
            boolean hasAdvanced = false;
            if (channel.progress != progress) {
                // An upload has withdrawn the relay's promises, which this answer may precede.
                return;
            }
            if (result instanceof OperationResult.Promised answer) {
                hasAdvanced = recordAnswer(mailbox, channel, sequence, startMs, answer);
            } else if (!(result instanceof Failure failure) || failure.code() == ErrorCode.MAILBOX_NOT_FOUND) {
                progress.isAbandoned = true;
                progress.sequence = sequence;
            }
            queries.finishQuery(
                    mailbox,
                    progress,
                    hasAdvanced,
                    progress.isPresent
                            ? InputQueries.measureBlockWaitMs(
                                    mailbox, measureNewLagMs(channel, progress), relayTargetMs - progress.promiseMs)
                            : 0);
        });
    }

    /** Returns whether the answer follows a new message, is a large step or nearly current, or is part of a pass around a cycle. */
    private boolean recordAnswer(
            Mailbox mailbox, Channel channel, long sequence, long startMs, OperationResult.Promised answer) {
        InputProgress progress = channel.getOrCreateProgress();
        // A message that has arrived since the last answer may be circulating just behind the queries.
        boolean isQuiet = progress.sequence == channel.getLastSequence();
        long promiseMs =
                answer.promiseMs() + (isQuiet ? getLeadMs(answer, 2 * Long.bitCount(answer.upstreamMask()) + 2) : 0);
        OperationResult.Promised previous = progress.answer;
        boolean hasAdvanced = previous == null
                || progress.sequence != sequence
                || promiseMs > progress.promiseMs + mailbox.getToleranceMs() / 2
                || (promiseMs > progress.promiseMs && promiseMs >= previous.nowMs() - mailbox.getToleranceMs() / 2)
                || answer.tentativeLeadsMs().size()
                        > previous.tentativeLeadsMs().size();
        progress.answer = answer;
        progress.marks = progress.marks.addInterval(
                TimeFlags.forwardMark(answer.mark()),
                Math.max(progress.promiseMs, channel.getLastStampMs()),
                promiseMs + mailbox.getLookaheadMs());
        for (MarkInterval interval : answer.marks()) {
            progress.marks = progress.marks.addInterval(
                    TimeFlags.forwardMark(interval.mark()), interval.fromMs(), interval.untilMs());
        }
        mailbox.isInCycle |= mailbox.feedsTimers()
                && (answer.upstreamMask() & getMaskBit(mailbox)) != 0
                && (Long.bitCount(answer.upstreamMask()) > 1
                        || channel.sender.identity().name().equals(mailbox.name));
        progress.isAbandoned = false;
        progress.sequence = sequence;
        progress.promiseMs = Math.max(progress.promiseMs, promiseMs);
        progress.blockedMs = answer.lagMs();
        progress.isPresent = answer.isIdle();
        progress.minOffsetMs = startMs - answer.nowMs();
        // In a cycle, each mailbox can expect its step from the previous one forever, and offsets at their lower bounds
        // can cancel the lookahead. So they take their upper bounds.
        boolean isStuck = mailbox.isInCycle && progress.stalledMs > MAX_STEP_WAIT_MS;
        Reading reading = new Reading(
                answer.nowMs(),
                isStuck ? leadership.clock.getNowMs() : Math.max(0, startMs - answer.maxStepMs()),
                leadership.clock.getNowMs());
        if (leadership.state.findMailbox(mailbox.id) != mailbox) {
            return false;
        }
        // While the relay is behind its earlier promise, it may yet send the messages that reset the timers.
        boolean hasLowerLag = mailbox.hasHadSuppliedTimes
                && channel.isBound()
                && channel.measureNewBlockMs(answer.lagMs()) < 0
                && promiseMs >= progress.promiseMs;
        if (answer.isIdle()
                && (hasLowerLag || (measureNewLagMs(channel, progress) > 0 && InputQueries.mustLogBlocks(mailbox)))) {
            queries.proposeAlignment(mailbox, channel, reading, channel.getLastSequence());
        } else if (channel.isBound()
                ? InputQueries.isMisaligned(mailbox, channel, reading)
                : !answer.isIdle() || isStuck) {
            queries.proposeAlignment(mailbox, channel, reading, InputQueries.NO_BLOCK);
        }
        return hasAdvanced;
    }
}
