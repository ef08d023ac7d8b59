package io.postrider.server.node.config;

import io.postrider.core.context.ShardContext;
import io.postrider.core.log.ShardService;
import io.postrider.core.shard.DataShard;

/** Creates the state machines of a node. The simulator overrides it to observe them. */
public interface ServiceFactory {
    ServiceFactory DEFAULT = new ServiceFactory() {};

    public default ShardService createDataShard(ShardContext context) {
        return new DataShard(context);
    }

    /** Applied to every replica, including those of the catalog and the directory. */
    public default ShardService decorateService(int shardId, ShardService service) {
        return service;
    }
}
