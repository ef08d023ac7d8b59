package io.postrider.routing.sending;

import io.postrider.protocol.rpc.ClientTime;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;

/** The clock of a client whose stamped messages a gateway passes on. A batch has one clock, so these messages have streams of their own. */
public final class RemoteClock {
    private final SendContext context;
    private final long clientKey;
    private final long offsetMs;
    private final Int2ObjectOpenHashMap<ShardSender> streams = new Int2ObjectOpenHashMap<>(1);

    /** The client had the time {@code clockMs} when it sent the request that has just arrived. Any thread may call this. */
    public RemoteClock(SendContext context, long clientKey, long clockMs) {
        this.context = context;
        this.clientKey = clientKey;
        offsetMs = clockMs - context.loop.getMonotonicMs();
    }

    /** Returns a time that promises nothing, because only the client knows what it has yet to send. */
    public static ClientTime createTime(long clientKey, long clockMs, List<ClientTime.Block> blocks) {
        return new ClientTime(clientKey, clockMs, null, 0, List.of(), clockMs, blocks);
    }

    ClientTime createTime(List<ClientTime.Block> blocks) {
        return createTime(clientKey, context.loop.getMonotonicMs() + offsetMs, blocks);
    }

    ShardSender getStream(int shardId) {
        return streams.computeIfAbsent(shardId, _ -> new ShardSender(context, shardId, this));
    }
}
