package io.postrider.core.shard.recovery.apply;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.core.state.Command;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * Protects clients after a restart of a whole shard, which its nodes cannot always tell from a restore. Channel ids jump, and so do
 * the offsets of mailboxes with readers. That jump follows the clock, so a reader whose offset is beyond it is also refused. See journal/bugs/n82-restore-ids.md.
 */
public final class RestartGuard {
    private static final int CHANNEL_ID_GAP = 1 << 22;
    private static final int MAX_FIRST_CHANNEL_ID = (1 << 30) - 1;

    private RestartGuard() {}

    public static void recordRestart(ShardState state) {
        state.getMailboxes().forEach(mailbox -> markMailbox(state, mailbox));
        state.departures.values().forEach(departure -> markMailbox(state, departure.mailbox()));
        state.recovery.suspendedCopies.values().forEach(copy -> markMailbox(state, copy.mailbox()));
    }

    public static boolean hasReaders(Mailbox mailbox) {
        return !mailbox.subscriptions.isEmpty();
    }

    private static void markMailbox(ShardState state, Mailbox mailbox) {
        if (mailbox == state.findMailbox(mailbox.id)) {
            state.prepareUpdate(mailbox);
        }
        // The gap varies, because the lost history may have begun with a restart too.
        mailbox.lastChannelId += CHANNEL_ID_GAP + ((int) HashCommon.murmurHash3(state.timeMs) & (CHANNEL_ID_GAP - 1));
        if (hasReaders(mailbox)) {
            mailbox.skipLostOffsets(state.timeMs);
            mailbox.subscriptions = mailbox.subscriptions.stream()
                    .map(subscription -> subscription.isUnverified()
                            ? subscription
                            : subscription.withOffsetLimit(mailbox.inbox.getNextOffset() + 1))
                    .toList();
        }
    }

    /** Keeps the jumps from exhausting the ids. Call it only at the start of a term, within which new ids must be the highest. */
    public static void wrapChannelIds(ShardState state, Mailbox mailbox) {
        if (Integer.compareUnsigned(mailbox.lastChannelId, MAX_FIRST_CHANNEL_ID) > 0) {
            state.prepareUpdate(mailbox);
            mailbox.lastChannelId &= MAX_FIRST_CHANNEL_ID;
        }
    }

    /** Returns null if the reader of {@code subscription} can have received the events before {@code nextReaderOffset}. */
    public static @Nullable Failure checkOffset(Mailbox mailbox, Subscription subscription, long nextReaderOffset) {
        if (!subscription.isUnverified()
                || mailbox.readerOffsets.toInboxOffset(nextReaderOffset) < subscription.offsetLimit()) {
            return null;
        }
        return new Failure(
                ErrorCode.INVALID_ARGUMENT,
                "subscription '" + subscription.name() + "' of '" + mailbox.name + "' has not delivered offset "
                        + (nextReaderOffset - 1)
                        + " since its shard restarted. If the cluster was restored from a backup, offsets from "
                        + mailbox.readerOffsets.toReaderOffset(subscription.offsetLimit() - 1)
                        + " belong to new messages; open the subscription again");
    }

    public static void verifyReader(ShardState state, Command.VerifyReader command) {
        Mailbox mailbox = state.findForUpdate(command.mailboxId());
        if (mailbox != null) {
            verifyReader(mailbox, command.subscription());
            state.listener.onMailboxChanged(mailbox);
        }
    }

    public static void verifyReader(Mailbox mailbox, String name) {
        mailbox.subscriptions = mailbox.subscriptions.stream()
                .map(subscription -> subscription.name().equals(name) ? subscription.withOffsetLimit(0) : subscription)
                .toList();
    }
}
