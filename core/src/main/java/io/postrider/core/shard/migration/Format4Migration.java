package io.postrider.core.shard.migration;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.state.ShardState;
import java.util.List;

/** Follows {@link Format2Migration}, before the commands of a shard's first entry of format 5 or at a mailbox's arrival. */
public final class Format4Migration {
    private Format4Migration() {}

    public static void migrateMailboxes(ShardState state) {
        List.copyOf(state.getMailboxes()).forEach(mailbox -> migrateMailbox(state, mailbox));
    }

    public static void migrateMailbox(ShardState state, Mailbox mailbox) {
        if (mailbox.formatVersion < 5 && state.getFormatVersion() >= 5) {
            state.prepareUpdate(mailbox);
            mailbox.migrateToFormat5();
            state.listener.onMailboxChanged(mailbox);
        }
    }
}
