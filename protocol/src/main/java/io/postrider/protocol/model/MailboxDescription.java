package io.postrider.protocol.model;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Field;
import io.postrider.protocol.history.HistoryDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The observable state of a mailbox. Backlogs count events.
 *
 * @param movePhase {@code queued}, {@code reserving}, {@code copying} or {@code departing}; null without a move
 * @param traffic messages accepted in the last one to two minutes, by the senders' sites
 * @param oldestUnhandledAgeMs the age of the oldest event in the backlog, or 0 without one
 * @param lastMessageAtMs when the last message was accepted, or 0 before the first
 * @param missedMessageCount the acknowledged messages that were discarded before the first group was attached
 * @param details null in a list of mailboxes
 * @param history null without retention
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
        List<SiteTraffic> traffic,
        long oldestUnhandledAgeMs,
        long lastMessageAtMs,
        long missedMessageCount,
        @Nullable Details details,
        @Field(20) @Nullable HistoryDescription history) {
    private static final int BYTES_PER_SUBSCRIPTION = 48;

    /** Estimates the bytes of {@link #subscriptions}. */
    public long measureSubscriptions() {
        return subscriptions.stream()
                .mapToLong(subscription ->
                        BYTES_PER_SUBSCRIPTION + subscription.name().length())
                .sum();
    }

    /**
     * An attached group. Its state is {@code active}, {@code replaying}, {@code suspended} or {@code detaching}.
     *
     * @param runCount the runs since the last move or failover
     * @param handlerTimeMs the time of those runs, estimated from samples
     * @param replay null unless it was attached or replaced with a start in the history
     */
    public record Group(
            String name,
            String state,
            long backlog,
            String codeHash,
            long briefcaseBytes,
            @Nullable HandlerError error,
            @Nullable String pendingCodeHash,
            long oldestUnhandledAgeMs,
            long runCount,
            long handlerTimeMs,
            int paramsBytes,
            @Field(11) boolean isShadow,
            @Field(12) @Nullable ReplayDescription replay) {}

    /** The 100 busiest senders, and an item for each group in the same order. */
    public record Details(List<Sender> senders, List<GroupDetails> groups) {}

    /** {@code recentMessageCount} covers the last one to two minutes. */
    public record Sender(String name, String site, long lastSequence, long recentMessageCount, int idleMinutes) {}

    /** The encoded params of the running code, the next 100 timers, and the last 16 uncertain expirations since a move or failover. */
    public record GroupDetails(
            byte @Nullable [] params,
            int timerCount,
            List<PendingTimer> timers,
            List<UncertainExpiration> uncertainExpirations) {}

    /** {@code nowMs} and {@code uncertainty} are those that the handler got. */
    public record UncertainExpiration(String name, long nowMs, Uncertainty uncertainty) {}

    /** {@code dueInMs} is negative while the expiration waits, and {@code repeatMs} is 0 for a single one. */
    public record PendingTimer(String name, long dueInMs, long repeatMs) {}

    /** {@code sinkOrigin} is the scheme, host and port of a sink's URL, and otherwise null. */
    public record Subscription(
            String name,
            long nextOffset,
            long backlog,
            @Field(3) @Nullable String sinkOrigin) {}
}
