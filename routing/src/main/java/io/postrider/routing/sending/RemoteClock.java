package io.postrider.routing.sending;

import io.postrider.protocol.rpc.ClientTime;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.Function;

/** Another clock than that of this process: that of a client whose messages a gateway passes on, or the wall clock of supplied times.
 * A batch has one clock, so these messages have streams of their own. */
public final class RemoteClock {
    private final SendContext context;
    private final Function<List<ClientTime.Block>, ClientTime> timeSource;
    private final Int2ObjectOpenHashMap<ShardSender> streams = new Int2ObjectOpenHashMap<>(1);

    private RemoteClock(SendContext context, Function<List<ClientTime.Block>, ClientTime> timeSource) {
        this.context = context;
        this.timeSource = timeSource;
    }

    /** The client had the time {@code clockMs} when it sent the request that has just arrived. Any thread may call this. */
    public static RemoteClock createForClient(SendContext context, long clientKey, long clockMs) {
        long offsetMs = clockMs - context.loop.getMonotonicMs();
        return new RemoteClock(
                context, blocks -> createTime(clientKey, context.loop.getMonotonicMs() + offsetMs, blocks));
    }

    static RemoteClock createForSuppliedTimes(SendContext context) {
        RemoteClock clock = new RemoteClock(context, _ -> ClientTime.SUPPLIED);
        context.shards.addOutageListener(shardId -> clock.getStream(shardId).verifyLocations());
        return clock;
    }

    /** Returns a time that promises nothing, because only the client knows what it has yet to send. */
    public static ClientTime createTime(long clientKey, long clockMs, List<ClientTime.Block> blocks) {
        return new ClientTime(clientKey, clockMs, null, 0, List.of(), clockMs, 0, blocks, false, null);
    }

    ClientTime createTime(List<ClientTime.Block> blocks) {
        return timeSource.apply(blocks);
    }

    ShardSender getStream(int shardId) {
        return streams.computeIfAbsent(shardId, _ -> new ShardSender(context, shardId, this));
    }
}
