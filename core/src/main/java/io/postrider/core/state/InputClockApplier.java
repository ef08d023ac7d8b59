package io.postrider.core.state;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.model.EventRecord;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Binds the clock of a mailbox to that of its only sender, and keeps it aligned. An event time is a stamp plus an offset that never
 * changes during a binding, so the gaps between messages are exact. See journal/design/logical-time.md.
 */
final class InputClockApplier {
    private static final int MAX_ERROR_MS = 10;

    /** A batch that may be older leaves a mailbox with timers unbound. */
    private static final int MAX_BINDING_AGE_MS = 500;

    /** A larger step, as after a long outage of all replicas, starts a new binding. Timers have then stood still. */
    private static final int MAX_STEP_MS = 3_600_000;

    /** What the messages of a run get. */
    enum Stamping {
        NONE,
        CONTINUED,
        /** Event times with an offset that no prediction has known. */
        STARTED
    }

    private InputClockApplier() {}

    /** Precedes a run of the selected channel. A predicted run starts no first binding. */
    static Stamping prepareRun(
            ShardState state, Mailbox mailbox, int channelId, @Nullable SenderClock clock, boolean isPredicted) {
        if (mailbox.clockChannelId != channelId) {
            return clock != null
                            && clock.hasEventTimes()
                            && !isPredicted
                            && mailbox.mayBindClock()
                            && tryBindClock(state, mailbox, channelId, clock)
                    ? Stamping.STARTED
                    : Stamping.NONE;
        }
        if (clock == null || !clock.hasEventTimes()) {
            mailbox.clockChannelId = 0;
            return Stamping.NONE;
        }
        return alignClock(state, mailbox, clock);
    }

    private static Stamping alignClock(ShardState state, Mailbox mailbox, SenderClock clock) {
        long leadMs = clock.computeLeadMs(mailbox, state.clockMs);
        long lagMs = clock.hasExactBound() ? -clock.computeLeadMs(mailbox, clock.minShardClockMs()) : 0;
        mailbox.inputWallOffsetMs = clock.wallOffsetMs();
        if (Math.max(leadMs, lagMs) > MAX_STEP_MS) {
            setOffset(state, mailbox, clock);
            return Stamping.STARTED;
        }
        if (Math.max(leadMs, lagMs) > MAX_ERROR_MS) {
            stepClock(state, mailbox, leadMs > MAX_ERROR_MS ? leadMs : -lagMs);
        }
        return Stamping.CONTINUED;
    }

    /** Aligns the clock of an idle mailbox, unless it has another sender by now. */
    static void prepareTick(ShardState state, Mailbox mailbox, SenderClock clock) {
        if (isChannelOf(mailbox, mailbox.clockChannelId, clock)) {
            alignClock(state, mailbox, clock);
        }
    }

    /** Precedes the advance of the group's cursor to {@code nextOffset}. */
    static void recordCommit(ShardState state, Group group, long nextOffset) {
        Mailbox mailbox = group.mailbox;
        long lastOffset = Math.min(nextOffset, mailbox.messageEndOffset) - 1;
        if (mailbox.clockChannelId == 0 || lastOffset < group.cursor) {
            return;
        }
        long eventTimeMs = mailbox.inbox.readEventTimeMs(lastOffset);
        if (eventTimeMs != EventRecord.UNSTAMPED) {
            mailbox.lastCommittedEventTimeMs = eventTimeMs;
            mailbox.lastStampedCommitMs = state.clockMs + mailbox.clockOffsetMs - mailbox.clockJumpMs;
        }
    }

    private static boolean isChannelOf(Mailbox mailbox, int channelId, SenderClock clock) {
        Channel channel = mailbox.channels.findById(channelId);
        return channel != null && channel.client != null && channel.client.key() == clock.clientKey();
    }

    static void unbindClock(ShardState state, Command.UnbindClock command) {
        Mailbox mailbox = state.findForUpdate(command.mailboxId());
        if (mailbox != null) {
            mailbox.clockChannelId = 0;
        }
    }

    /**
     * The batch counts as created on arrival, so no timer that it sets is early. Its messages must not overtake an existing timer by
     * their delay, so the mailbox's clock then steps back by the greatest possible age of the batch.
     */
    private static boolean tryBindClock(ShardState state, Mailbox mailbox, int channelId, SenderClock clock) {

        long maxAgeMs = mayHaveTimer(mailbox) ? state.clockMs - clock.minShardClockMs() : 0;
        if (!isChannelOf(mailbox, channelId, clock) || maxAgeMs > MAX_BINDING_AGE_MS) {
            return false;
        }
        if (maxAgeMs > 0) {
            stepClock(state, mailbox, -maxAgeMs);
        }
        mailbox.clockChannelId = channelId;
        mailbox.inputWallOffsetMs = clock.wallOffsetMs();
        setOffset(state, mailbox, clock);
        return true;
    }

    private static boolean mayHaveTimer(Mailbox mailbox) {
        return mailbox.hasPendingStop()
                || Arrays.stream(mailbox.groups)
                        .anyMatch(group -> group.hasTimers() || group.cursor < mailbox.inbox.getNextOffset());
    }

    private static void setOffset(ShardState state, Mailbox mailbox, SenderClock clock) {
        mailbox.inputOffsetMs = state.clockMs + mailbox.clockOffsetMs - clock.nowMs();
    }

    /** A step forward is time in which the mailbox's clock stood still. A timer that counts from a run since then must not lose it. */
    private static void stepClock(ShardState state, Mailbox mailbox, long stepMs) {
        long jumpMs = Math.max(0, stepMs);
        for (Group group : mailbox.groups) {
            group.postponeRunTimers(jumpMs);
        }
        mailbox.clockJumpMs += jumpMs;
        mailbox.clockOffsetMs += stepMs;
        state.listener.onClockStepped(mailbox);
    }
}
