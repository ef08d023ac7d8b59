package io.postrider.core.shard.migration;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.state.ShardState;
import java.util.List;

/**
 * Converts each mailbox of an earlier format once: before the commands of its shard's first entry of format 3, or at its
 * arrival. A mailbox of format 1 gets {@link Format1Migration} afterwards.
 */
public final class Format2Migration {
    private final ShardState state;

    public Format2Migration(ShardState state) {
        this.state = state;
    }

    public void migrateMailboxes() {
        List.copyOf(state.getMailboxes()).forEach(this::migrateMailbox);
    }

    public void migrateMailbox(Mailbox mailbox) {
        if (mailbox.formatVersion >= 3 || state.formatVersion < 3) {
            return;
        }
        state.prepareUpdate(mailbox);
        mailbox.formatVersion = 3;
        RetentionRepair.repairMailbox(state, mailbox);
        DetachRepair.repairMailbox(state, mailbox);
        if (mailbox.diagnostics != null && (mailbox.specHash == 0 || !mailbox.possibleSpecHashes.isEmpty())) {
            // Format 1 did not record whether a deleted destination may have accepted a send.
            mailbox.diagnostics.markSendsInDoubt();
        }
    }
}
