package io.postrider.core.shard.migration;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.ReleasedMessages;
import io.postrider.core.shard.lifecycle.apply.DeletionDrain;
import io.postrider.core.shard.lifecycle.apply.GroupLifecycle;
import io.postrider.core.state.ShardState;
import java.util.Arrays;

/** Converts the detaches and deletions that began in an earlier format and have not ended. */
final class DetachRepair {
    private DetachRepair() {}

    static void repairMailbox(ShardState state, Mailbox mailbox) {
        if (mailbox.deleting && mailbox.hasCheckedDeletion) {
            restartDeletion(state, mailbox);
        } else if (!mailbox.deleting && !mailbox.requests.hasEffectEntry()) {
            // No effect has reached the mailbox, so a call began each detach, and was told that it had failed.
            Arrays.stream(mailbox.groups)
                    .filter(group -> group.error != null && GroupLifecycle.isAtDetach(group))
                    .forEach(GroupLifecycle::cancelDetach);
        }
    }

    /** Earlier formats detached the groups at once, so a dead letter could lose the group that must replay it. */
    private static void restartDeletion(ShardState state, Mailbox mailbox) {
        for (Group group : mailbox.groups) {
            if (group.getDetachOffset() == mailbox.inbox.getNextOffset()
                    && group.detachRequests.isEmpty()
                    && !(group.error != null && GroupLifecycle.isAtDetach(group))) {
                group.failureCount = GroupLifecycle.isAtDetach(group) ? 0 : group.failureCount;
                group.setDetachOffset(Group.NEVER);
                mailbox.released = ReleasedMessages.NONE;
                new GroupLifecycle(state).invalidateRuns(group);
            }
        }
        DeletionDrain.beginDrain(mailbox);
        DeletionDrain.detachGroupsIfDrained(mailbox);
    }
}
