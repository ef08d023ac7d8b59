package io.postrider.core.shard.timer.apply;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.timer.state.SenderHash;
import io.postrider.core.shard.timer.state.Stage;
import io.postrider.core.shard.timer.state.StagedEvent;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.model.TimeFlags;
import java.util.HashSet;
import java.util.Set;

/**
 * Keeps a new channel in step with a clock that is behind after an outage. The wall clock's lead suggests that, but only an older
 * channel can prove it. See journal/bugs/logical-time-random-seeds.md.
 */
final class ProvisionalOffsets {
    private ProvisionalOffsets() {}

    static void addChannel(ShardState state, Mailbox mailbox, Channel channel) {
        channel.isProvisional = true;
        if (mailbox.provisionalSinceMs == 0) {
            mailbox.provisionalSinceMs = state.clockMs + mailbox.clockOffsetMs;
        }
    }

    /** Moves the offsets, timers and staged events of the provisional channels, except those of the step's {@code cause}. */
    static void applyStep(ShardState state, Mailbox mailbox, Channel cause, long stepMs) {
        if (mailbox.provisionalSinceMs == 0) {
            return;
        }
        Set<String> senders = new HashSet<>();
        for (Channel channel : mailbox.channels.asList()) {
            if (channel.isProvisional && channel != cause) {
                mailbox.setChannelOffset(channel, channel.getOffsetMs() + stepMs);
                if (senders.add(channel.sender.identity().name())) {
                    mailbox.inbox.addPostponement(
                            state.timeMs, SenderHash.hashName(channel.sender.encodedName()), stepMs);
                }
            }
        }
        mailbox.provisionalSinceMs += stepMs;
        mailbox.stage = mailbox.stage == null ? null : mailbox.stage.delayEvents(senders, stepMs);
    }

    /** The messages of provisional channels await the readings of the older ones, which can move them. */
    static long restrictLimit(Mailbox mailbox, long limitMs) {
        return mailbox.provisionalSinceMs == 0 ? limitMs : Math.min(limitMs, mailbox.provisionalSinceMs - 1);
    }

    /** A message that was sent in the outage has waited at {@code provisionalSinceMs}, which would hide the silences between such messages. */
    private static Stage restoreTimes(Stage stage, long wallOffsetMs) {
        Stage restored = new Stage();
        for (StagedEvent event : stage.listEvents()) {
            long previousMs = restored.getLastTimeMs(event.sender(), event.source() == StagedEvent.Source.LINK);
            long timeMs = event.timeMs();
            if (event.isLate()) {
                timeMs = Math.min(timeMs, event.sentAtMs() - wallOffsetMs);
            } else if (!event.isMessage() && previousMs != 0) {
                timeMs = previousMs;
            }
            restored.addEvent(event.withTime(Math.max(timeMs, Math.max(previousMs, RunStamper.MIN_TIME_MS))));
        }
        return restored;
    }

    /** {@code wallOffsetMs} is the one with which the messages were staged. */
    static void confirmChannels(ShardState state, Mailbox mailbox, long wallOffsetMs) {
        mailbox.provisionalSinceMs = 0;
        mailbox.stage = mailbox.stage == null ? null : restoreTimes(mailbox.stage, wallOffsetMs);
        for (Channel channel : mailbox.channels.asList()) {
            if (channel.isProvisional) {
                channel.isProvisional = false;
                mailbox.recordChannelChange(channel.id);
            }
        }
        if (StageApplier.releaseEvents(state, mailbox, mailbox.releaseLimitMs, TimeFlags.NO_MARK)) {
            state.listener.onMailboxChanged(mailbox);
        }
    }
}
