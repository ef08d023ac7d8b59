package io.postrider.routing.sending;

import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.rpc.ChannelPromise;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.runtime.CancellableSlot;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.routing.ShardCaller;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Tells the owners of mailboxes up to which time they have all messages of a client. See journal/design/logical-time.md. */
public final class PromiseReporter {
    public boolean isGateway;

    private final EventLoop loop;
    private final ShardCaller shards;
    private final ClientClock clock;
    private final DelayedChannels delayedChannels;
    private final IntFunction<ShardSender> streams;
    private final Map<ChannelKey, SendChannel> channels = new HashMap<>();

    /** In a gateway, the unanswered requests of each channel, oldest first. */
    private final Map<ChannelKey, List<SendChannel>> requests = new HashMap<>();

    private final Witnesses witnesses;
    private final List<QueryPoll> polls = new ArrayList<>();
    private @Nullable ClientId id;

    PromiseReporter(
            EventLoop loop,
            ShardCaller shards,
            Witnesses witnesses,
            ClientClock clock,
            DelayedChannels delayedChannels,
            IntFunction<ShardSender> streams) {
        this.streams = streams;
        this.clock = clock;
        this.delayedChannels = delayedChannels;
        this.loop = loop;
        this.shards = shards;
        this.witnesses = witnesses;
    }

    /** Tells the cluster that no timer needs to wait for this client. {@code onClosed} runs soon, also without a response. */
    public void close(Runnable onClosed) {
        int[] openCount = {polls.size()};
        CancellableSlot timeout = new CancellableSlot();
        Runnable finish = () -> {
            timeout.cancel();
            polls.forEach(QueryPoll::cancelCalls);
            onClosed.run();
        };
        timeout.setStep(
                loop.schedule(polls.isEmpty() ? 0 : QueryPoll.RETRY_INTERVAL_MS, TimeUnit.MILLISECONDS, finish));
        polls.forEach(poll -> poll.close(() -> {
            if (--openCount[0] == 0) {
                finish.run();
            }
        }));
    }

    /** The first channel determines the polled shard, so most devices depend on no other shard than their mailbox's. Its sender names the site. */
    ClientId getOrCreateId(int shardId, String site) {
        if (id != null) {
            return id;
        }
        long key = loop.getRandom().nextLong();
        List<Long> witnessIds = isGateway ? List.of() : witnesses.chooseNodeIds(site, key);
        ClientId client = new ClientId(shardId, key, isGateway, witnessIds);
        id = client;
        polls.add(new QueryPoll(
                loop, key, (request, callback) -> shards.callShard(shardId, request, callback), this::answerQueries));
        for (long nodeId : witnessIds) {
            polls.add(new QueryPoll(
                    loop,
                    key,
                    (request, callback) -> witnesses.callWitness(nodeId, client, request, callback),
                    this::answerQueries));
        }
        return client;
    }

    @Nullable
    ClientId getId() {
        return id;
    }

    /**
     * Returns the channels that a wait of {@code producer} for {@code mailboxes} blocks: those to these mailboxes, and the others of its
     * thread. A channel with a single message sends no heartbeats, so the timers of that message stay punctual.
     */
    public List<SendChannel> listBlockedChannels(Producer producer, Set<String> mailboxes, long startMs) {
        clock.messageCollector.run();
        channels.values().forEach(channel -> channel.clock.advanceProducerRound());
        boolean isBlocked = producer.lastSendMs <= startMs;
        // A device that has stopped must not share the waits for the devices that still send.
        boolean awaitsActiveChannel = channels.values().stream()
                .anyMatch(channel -> mailboxes.contains(channel.getName()) && !channel.clock.isSkipped());
        return channels.values().stream()
                .filter(channel -> channel.clock.getLastSendMs() <= startMs)
                .filter(channel -> mailboxes.contains(channel.getName())
                        ? !awaitsActiveChannel || !channel.clock.isSkipped()
                        : isBlocked
                                && channel.clock.hasProducer(producer)
                                && !channel.clock.isSkipped()
                                && channel.getLastSentSequence() > 1)
                .toList();
    }

    void addChannel(SendChannel channel) {
        channels.put(channel.getKey(), channel);
    }

    void addRequest(SendChannel channel) {
        requests.computeIfAbsent(channel.getKey(), _ -> new ArrayList<>(1)).add(channel);
    }

    void removeChannel(SendChannel channel) {
        requests.computeIfPresent(channel.getKey(), (_, open) -> open.remove(channel) && open.isEmpty() ? null : open);
        channels.remove(channel.getKey(), channel);
    }

    private List<DataRequest.PromiseAnswer> answerQueries(List<DataResponse.PromiseQuery> queries) {
        long collectionMs = loop.getMonotonicMs();
        clock.messageCollector.run();
        return queries.stream()
                .map(query -> createPromises(query, collectionMs))
                .toList();
    }

    private DataRequest.PromiseAnswer createPromises(DataResponse.PromiseQuery query, long collectionMs) {
        long presentMs = clock.issueTime(collectionMs);
        long releasedPromiseMs = delayedChannels.limitToOpeningChannels(presentMs);
        ChannelPromise releasedPromise =
                new ChannelPromise(releasedPromiseMs, 0, releasedPromiseMs == presentMs, false);
        List<ChannelPromise> promises = query.channels().stream()
                .map(key -> {
                    if (requests.containsKey(key)) {
                        return new ChannelPromise(requests.get(key).getFirst().getArrivalMs(), 0, false, true);
                    }
                    SendChannel channel = channels.get(key);
                    return channel == null ? releasedPromise : channel.createPromise(query.shardId(), presentMs);
                })
                .toList();
        clock.recordPromise(presentMs);
        return new DataRequest.PromiseAnswer(
                query.id(), promises, streams.apply(query.shardId()).createClientTime(presentMs, List.of()));
    }
}
