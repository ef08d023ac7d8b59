package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells the mailboxes upstream of a timer its timeout, so that they sort their messages and stamp their sends. */
public final class TimeoutAnnouncer {
    private final Leadership leadership;

    TimeoutAnnouncer(Leadership leadership) {
        this.leadership = leadership;
    }

    /** Returns whether the mailbox has recorded {@code timeoutMs} or a shorter one, and otherwise proposes that. */
    public boolean awaitRecord(Mailbox mailbox, long timeoutMs) {
        boolean isShorter = mailbox.isShorterDownstreamTimeout(timeoutMs);
        if (isShorter) {
            leadership.propose(new Command.RecordDownstreamTimeout(mailbox.id, timeoutMs));
        }
        return !isShorter;
    }

    public void onMailboxChanged(Mailbox mailbox) {
        long timeoutMs = mailbox.getMinTimeoutMs();
        int afterChannelId = timeoutMs == mailbox.announcedTimeoutMs ? mailbox.announcedChannelId : 0;
        // The migration may show that the mailbox has no timers.
        if (timeoutMs == 0 || afterChannelId == mailbox.lastChannelId || mailbox.formatVersion < 5) {
            return;
        }
        mailbox.announcedTimeoutMs = timeoutMs;
        mailbox.announcedChannelId = mailbox.lastChannelId;
        Stream<Channel> channels = mailbox.lastChannelId - afterChannelId
                        < mailbox.channels.asList().size()
                ? IntStream.rangeClosed(afterChannelId + 1, mailbox.lastChannelId)
                        .mapToObj(mailbox.channels::findById)
                        .filter(Objects::nonNull)
                : mailbox.channels.asList().stream();
        channels.filter(channel -> channel.isLink() && !channel.closed)
                .forEach(channel -> announceTimeout(channel.sender.identity().name(), timeoutMs));
    }

    private void announceTimeout(String source, long timeoutMs) {
        leadership.callMailbox(source, 0, RequestId.NONE, new Operation.AnnounceTimeout(timeoutMs), (_, result) -> {
            if (result instanceof Failure failure && failure.code().isRetryable()) {
                leadership.schedule(
                        leadership.context.settings().time().maxQueryIntervalMs(),
                        () -> announceTimeout(source, timeoutMs));
            }
        });
    }
}
