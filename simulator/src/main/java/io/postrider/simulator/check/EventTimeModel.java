package io.postrider.simulator.check;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.model.EventRecord;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Follows the true send times, which no node knows, from clients through relays, with the tolerances that the manual allows. */
final class EventTimeModel {
    static final long UNKNOWN = Long.MAX_VALUE / 4;

    /** The error of an offset that no node corrects, and the rounding of stamps. */
    static final int CLOCK_ERROR_MS = 15;

    private final History history;
    private final Map<Input, Opening> openings = new HashMap<>();
    private final Map<SentMessage, Times> timesByMessage = new HashMap<>();
    private final Map<Run, Times> timesByRun = new HashMap<>();
    private final Map<MailboxHistory, Long> lastEventTimesMs = new HashMap<>();
    private final Map<MailboxHistory, Long> timedSinceMs = new HashMap<>();
    private final Map<GroupHistory, Long> attachTimesMs = new HashMap<>();

    /**
     * The true times that belong to an event or a timer.
     *
     * @param minMs its event time is not earlier
     * @param maxMs nor later, or {@link #UNKNOWN}
     * @param sortedMs like {@code maxMs}, had no mailbox on its path let a later event pass
     * @param awaitedSinceMs from when all mailboxes on its path knew of its sender
     */
    record Times(long minMs, long maxMs, long sortedMs, long awaitedSinceMs) {
        static Times createUnknown(long minMs) {
            return new Times(minMs, UNKNOWN, UNKNOWN, UNKNOWN);
        }

        Times addDelay(long minDelayMs, long maxDelayMs) {
            return new Times(minMs + minDelayMs, maxMs + maxDelayMs, sortedMs + maxDelayMs, awaitedSinceMs);
        }

        Times awaitFrom(long sinceMs) {
            return new Times(minMs, maxMs, sortedMs, Math.max(awaitedSinceMs, sinceMs));
        }

        boolean isKnown() {
            return maxMs < UNKNOWN;
        }
    }

    /** {@code sender} is a client's stream or a mailbox. */
    private record Input(Object sender, MailboxHistory mailbox) {}

    /** The first message with a stamp determines its channel's offset, which can be too high by that message's delay. */
    private record Opening(long savedMs, long delayMs) {}

    EventTimeModel(History history) {
        this.history = history;
    }

    /** Records the first time at which a mailbox is seen to pass event times on. */
    void observeMailbox(MailboxHistory mailbox) {
        if (mailbox.state.feedsTimers()) {
            timedSinceMs.putIfAbsent(mailbox, history.getNowMs());
        }
    }

    /** A new group can send for retained messages, which its mailbox's earlier promises did not cover. */
    void recordAttachment(GroupHistory group) {
        attachTimesMs.put(group, history.getNowMs());
    }

    void recordAcceptance(SentMessage message, SentMessage.Acceptance acceptance) {
        ReceivedMessage record = acceptance.record();
        MailboxHistory mailbox = acceptance.mailbox();
        GroupHistory source = message.origin == null ? null : history.findCommittingGroup(message.origin);
        Times cause = findCause(message, source);
        long nowMs = history.getNowMs();
        if (record.eventTimeMs() == EventRecord.UNSTAMPED) {
            timesByMessage.put(message, Times.createUnknown(cause.minMs()));
            return;
        }
        boolean isClamped =
                record.eventTimeMs() <= Math.max(lastEventTimesMs.getOrDefault(mailbox, 0L), mailbox.lastTickMs);
        lastEventTimesMs.merge(mailbox, record.eventTimeMs(), Math::max);
        if (record.countsFromRun() || message.isDeadLetter) {
            timesByMessage.put(message, Times.createUnknown(Long.MIN_VALUE / 4));
            return;
        }
        Object sender = source == null ? Objects.requireNonNull(message.stream) : source.mailbox;
        long sentMs = source == null
                ? Math.max(cause.minMs(), Objects.requireNonNull(message.stream).confirmedAtMs)
                : Objects.requireNonNull(message.origin).getStartMs();
        Opening opening = openings.computeIfAbsent(new Input(sender, mailbox), _ -> new Opening(nowMs, nowMs - sentMs));
        Mailbox state = mailbox.state;
        long errorMs = CLOCK_ERROR_MS + opening.delayMs() + (source == null ? 0 : mailbox.maxToleranceMs);
        long siblingMs = source == null ? 0 : source.mailbox.maxToleranceMs;
        // A cause that was not awaited may have got the time at which it became known, and later hops add their
        // tolerances to that.
        long sortedMs = Math.max(cause.sortedMs(), cause.awaitedSinceMs());
        timesByMessage.put(
                message,
                new Times(
                        cause.minMs() - CLOCK_ERROR_MS,
                        isClamped || record.isMarked()
                                ? Math.max(cause.maxMs() + errorMs, nowMs + CLOCK_ERROR_MS)
                                : cause.maxMs() + errorMs,
                        sortedMs + errorMs + siblingMs + (state.feedsTimers() ? mailbox.maxToleranceMs : 0),
                        Math.max(
                                cause.awaitedSinceMs(),
                                Math.min(opening.savedMs(), findHandOverMs(message, mailbox)))));
    }

    /** Returns from when {@code mailbox} has awaited the sender of {@code message} as a successor. */
    private long findHandOverMs(SentMessage message, MailboxHistory mailbox) {
        return message.stream == null || message.stream.sender.name == null
                ? UNKNOWN
                : mailbox.handOverTimesMs.getOrDefault(message.stream.sender.name, UNKNOWN);
    }

    private Times findCause(SentMessage message, @Nullable GroupHistory source) {
        if (source == null) {
            long sentMs = history.getSendTimeMs(message);
            // The time for which a sender is blocked has scripted tests.
            return message.stream == null || message.stream.sender.awaitsAcknowledgements()
                    ? Times.createUnknown(sentMs)
                    : new Times(sentMs, sentMs, sentMs, 0);
        }
        Times cause = timesByRun.getOrDefault(message.origin, Times.createUnknown(Long.MIN_VALUE / 4));
        return cause.awaitFrom(Math.max(
                attachTimesMs.getOrDefault(source, UNKNOWN), timedSinceMs.getOrDefault(source.mailbox, UNKNOWN)));
    }

    Times getTimes(SentMessage message) {
        return Objects.requireNonNull(timesByMessage.get(message));
    }

    /** The sends of {@code run} have these times. */
    void recordRun(Run run, Times times) {
        timesByRun.put(run, times);
    }
}
