package io.postrider.core.context;

import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.log.PageAllocator;
import io.postrider.core.policy.NodeLimits;
import io.postrider.core.policy.PolicyService;
import io.postrider.core.policy.RequestValidator;
import io.postrider.core.shard.history.state.HistoryArchive;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.routing.ClusterAccess;

/** The environment of one replica of a data shard. Its services belong to {@code loop}. */
public record ShardContext(
        int shardId,
        NodeInfo node,
        EventLoop loop,
        ClusterAccess cluster,
        HandlerEngine engine,
        PolicyService policy,
        PageAllocator pages,
        RequestValidator validator,
        ShardSettings settings,
        HistoryArchive archive,
        WebhookClient webhooks) {
    public ShardContext withEngine(HandlerEngine newEngine) {
        return new ShardContext(
                shardId, node, loop, cluster, newEngine, policy, pages, validator, settings, archive, webhooks);
    }

    public Limits getLimits() {
        return validator.getLimits();
    }

    public NodeLimits getNodeLimits() {
        return validator.nodeLimits();
    }
}
