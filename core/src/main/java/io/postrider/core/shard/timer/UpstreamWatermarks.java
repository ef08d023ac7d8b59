package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardClock;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Waits until the mailboxes upstream have forwarded all that their clients had sent at the start of a round. */
public final class UpstreamWatermarks extends WatermarkSource {
    /** False for the rounds of hubs, which could otherwise wait for each other. */
    private final boolean usesHubs;

    private final QueryBudget linkBudget;
    /** Separate, so that the passes in a busy cycle do not keep other rounds from their links. */
    private final QueryBudget passBudget;

    private final TraversalSharing sharing;

    UpstreamWatermarks(Leadership leadership, SilenceGate gate, Consumer<Mailbox> listener, boolean usesHubs) {
        super(leadership, gate, listener, usesHubs ? 0 : ShardClock.TOLERATED_DELAY_MS);
        this.usesHubs = usesHubs;
        linkBudget = new QueryBudget(leadership.clock);
        passBudget = new QueryBudget(leadership.clock);
        sharing = new TraversalSharing(leadership, gate);
    }

    /** A hub awaits its sources itself. One with more than any round may ask is a hub in every stage, however large. */
    static boolean isHub(Mailbox mailbox, Operation.AwaitForwarding operation) {
        int maxCount = Math.clamp(operation.maxHubSourceCount(), 0, QueryBudget.MAX_QUERY_COUNT);
        long sourceCount = maxCount == 0
                ? 0
                : streamLinks(mailbox).limit(QueryBudget.MAX_QUERY_COUNT + 1L).count();
        return sourceCount > QueryBudget.MIN_QUERY_COUNT
                && (sourceCount <= maxCount || sourceCount > QueryBudget.MAX_QUERY_COUNT);
    }

    /** Returns the last accepted message of each source that {@code operation} asks for. */
    public static Map<String, OperationResult.ChannelPosition> readSourcePositions(
            Mailbox mailbox, Operation.AwaitForwarding operation) {
        Map<String, OperationResult.ChannelPosition> positions = new LinkedHashMap<>();
        streamLinks(mailbox)
                .limit(
                        isHub(mailbox, operation)
                                ? 0
                                : Math.clamp(operation.maxUpstreamCount(), 0, QueryBudget.MAX_QUERY_COUNT))
                .forEach(channel -> positions.putIfAbsent(
                        channel.sender.identity().name(),
                        new OperationResult.ChannelPosition(channel.id, channel.getLastSequence())));
        return positions;
    }

    static boolean isLink(Channel channel) {
        return channel.sender.identity().kind() == SenderIdentity.Kind.OUTBOX && !channel.closed;
    }

    private static Stream<Channel> streamLinks(Mailbox mailbox) {
        return mailbox.channels.asList().reversed().stream().filter(UpstreamWatermarks::isLink);
    }

    @Override
    int getMaxQueryDelayMs() {
        return usesHubs ? TimerDriver.RETRY_DELAY_MS : 0;
    }

    @Override
    boolean startQueries(Mailbox mailbox, Round round) {
        List<String> sources = streamLinks(mailbox)
                .filter(round::needsQuery)
                .map(channel -> channel.sender.identity().name())
                .toList();
        if (!sources.isEmpty()) {
            // A hub asks for the present, so in a cycle it would await the deferred message.
            new UpstreamTraversal(
                            leadership,
                            round,
                            linkBudget,
                            passBudget,
                            sharing,
                            usesHubs && !round.precedesDeferredMessage())
                    .startTraversal(sources);
        }
        return !sources.isEmpty();
    }
}
