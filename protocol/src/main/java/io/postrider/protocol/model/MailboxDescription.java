package io.postrider.protocol.model;

import io.postrider.protocol.cluster.NodeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The observable state of a mailbox. Backlogs count events.
 *
 * @param movePhase {@code reserving}, {@code copying} or {@code departing}; null without a move
 * @param traffic messages accepted in the last one to two minutes, by the senders' sites
 */
public record MailboxDescription(
        String name,
        MailboxLocation location,
        NodeInfo node,
        long backlog,
        long backlogBytes,
        List<Group> groups,
        List<Subscription> subscriptions,
        int outboxCount,
        int deadLetterCount,
        int channelCount,
        @Nullable String movePhase,
        boolean deleting,
        List<SiteTraffic> traffic) {
    /** An attached group. Its state is {@code active}, {@code suspended} or {@code detaching}. */
    public record Group(
            String name,
            String state,
            long backlog,
            String codeHash,
            long briefcaseBytes,
            @Nullable HandlerError error,
            @Nullable String pendingCodeHash) {}

    public record Subscription(String name, long nextOffset, long backlog) {}
}
