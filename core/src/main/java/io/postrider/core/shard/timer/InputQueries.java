package io.postrider.core.shard.timer;

import io.postrider.core.context.TimeSettings;
import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.apply.ClockAligner;
import io.postrider.core.shard.timer.state.InputProgress;
import io.postrider.core.state.Command;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** What the queries to clients and to relays share: their pace, and the logging of what an answer shows about a sender's clock. */
final class InputQueries {
    /** The sequence of an alignment that applies no blocked time. */
    static final long NO_BLOCK = -1;

    /** A query that is later than its retry by this plus twice the delay begins a new wait. */
    private static final int MAX_RETRY_SLACK_MS = 20;

    private static final int MAX_PRESSURE_DELAY_MS = 40;

    private final Leadership leadership;
    private final TimeSettings settings;
    private final Consumer<Mailbox> listener;
    private final Set<Command> proposedCommands = new HashSet<>();

    /** A sender's clock showed {@code senderNowMs} between these times of the shard's. {@code minShardClockMs} is 0 if unknown. */
    record Reading(long senderNowMs, long minShardClockMs, long maxShardClockMs) {}

    InputQueries(Leadership leadership, Consumer<Mailbox> listener) {
        this.leadership = leadership;
        this.listener = listener;
        settings = leadership.context.settings().time();
    }

    /** Returns whether the caller must send a query now, and later call {@link #finishQuery}. */
    boolean tryBeginQuery(Frontier frontier, InputProgress progress, long nowMs) {
        if (progress.awaitsAnswer || progress.nextQueryMs > nowMs || frontier.remainingQueryCount == 0) {
            return false;
        }
        if (nowMs > progress.nextQueryMs + 2L * progress.retryDelayMs + MAX_RETRY_SLACK_MS) {
            progress.retryDelayMs = 0;
        }
        frontier.remainingQueryCount--;
        progress.awaitsAnswer = true;
        return true;
    }

    /**
     * Returns when an input that is up to date will reach its target, if only blocked time keeps it back, and otherwise 0.
     *
     * @param remainingMs the target minus the promise, both with {@code blockedMs}
     */
    static long measureBlockWaitMs(Mailbox mailbox, long blockedMs, long remainingMs) {
        return blockedMs > 0 && !mustLogBlocks(mailbox) ? Math.max(1, remainingMs) : 0;
    }

    /** An input that does not advance is asked ever less often, unless {@code expectedWaitMs} is known and not 0. */
    void finishQuery(Mailbox mailbox, InputProgress progress, boolean hasAdvanced, long expectedWaitMs) {
        progress.awaitsAnswer = false;
        progress.retryDelayMs =
                hasAdvanced ? 0 : Math.clamp(2L * progress.retryDelayMs, 1, settings.maxQueryIntervalMs());
        long delayMs = Math.max(
                expectedWaitMs == 0 ? progress.retryDelayMs : Math.min(expectedWaitMs, settings.maxQueryIntervalMs()),
                Math.max(
                        mailbox.channels.listInputCandidates().size() / settings.queriesPerMs(),
                        measurePressureDelayMs(mailbox)));
        progress.nextQueryMs = leadership.clock.getNowMs() + delayMs;
        notifyListener(mailbox);
        if (delayMs > 0 && (!hasAdvanced || delayMs <= MAX_RETRY_SLACK_MS)) {
            leadership.schedule(delayMs, () -> notifyListener(mailbox));
        }
    }

    /** A mailbox whose inputs are behind would otherwise poll them with all remaining CPU time, and so keep them behind. */
    long measurePressureDelayMs(Mailbox mailbox) {
        int delayMs = mailbox.channels.listInputCandidates().size() / settings.pressureChannelsPerMs();
        return delayMs == 0 || !mailbox.isMerging()
                ? 0
                : Math.min(
                        Math.min(delayMs, MAX_PRESSURE_DELAY_MS),
                        TimeUnit.NANOSECONDS.toMillis(leadership.context.loop().getPressureDelayNs()));
    }

    /** Does nothing while an equal command is unapplied. */
    void proposeOnce(Mailbox mailbox, Command command) {
        if (proposedCommands.add(command)) {
            leadership.propose(command, 0, _ -> {
                proposedCommands.remove(command);
                notifyListener(mailbox);
            });
        }
    }

    void notifyListener(Mailbox mailbox) {
        if (leadership.state.findMailbox(mailbox.id) == mailbox) {
            listener.accept(mailbox);
        }
    }

    /** Returns whether {@code reading} contradicts the channel's offset by enough to delay messages or timers. */
    static boolean isMisaligned(Mailbox mailbox, Channel channel, Reading reading) {
        long errorMs = channel.isBound()
                ? ClockAligner.measureErrorMs(
                        mailbox,
                        reading.senderNowMs() + channel.getOffsetMs(),
                        reading.minShardClockMs(),
                        reading.maxShardClockMs())
                : 0;
        return errorMs != 0 && Math.abs(errorMs) > mailbox.getToleranceMs() / 4;
    }

    /**
     * Returns whether blocked time must postpone timers before the sender's next message. Otherwise ticks only lag by it, because that
     * message can show that the sender did not wait.
     */
    static boolean mustLogBlocks(Mailbox mailbox) {
        return mailbox.isMerging() || mailbox.feedsTimers();
    }

    /** Also applies the blocked time of the channel's last answer, unless {@code sequence} is {@link #NO_BLOCK}. */
    void proposeAlignment(Mailbox mailbox, Channel channel, Reading reading, long sequence) {
        InputProgress progress = channel.getOrCreateProgress();
        if (progress.awaitsAlignment) {
            return;
        }
        progress.awaitsAlignment = true;
        Command command = new Command.AlignClock(
                mailbox.id,
                channel.id,
                reading.senderNowMs(),
                reading.minShardClockMs(),
                reading.maxShardClockMs(),
                sequence,
                progress.blockedMs,
                progress.promiseMs,
                progress.blockEndMs);
        leadership.propose(command, 0, _ -> {
            progress.awaitsAlignment = false;
            notifyListener(mailbox);
        });
    }
}
