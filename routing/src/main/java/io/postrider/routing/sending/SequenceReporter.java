package io.postrider.routing.sending;

import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.routing.ShardCaller;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells the owners of mailboxes what a client has sent, so that their timers wait for it. See journal/design/timers.md. */
public final class SequenceReporter {
    /** Several polls must fit into the time after which the cluster gives up on a client. */
    private static final int RETRY_INTERVAL_MS = 400;

    private static final int PRESSURE_DELAYS_PER_ANSWER = 24;
    private static final long MAX_ANSWER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(360);

    /** Passes the messages that the application has sent on other threads to their channels. */
    public Runnable messageCollector = () -> {};

    public boolean isGateway;

    private final EventLoop loop;
    private final ShardCaller shards;
    private final ClientClock clock;
    private final DelayedChannels delayedChannels;
    private final Map<ChannelKey, SendChannel> channels = new HashMap<>();
    private final Set<SendChannel> openingChannels = new HashSet<>();

    /** The oldest unanswered poll, which keeps the search for a leader going, and the newest. */
    private final List<Cancellable> calls = new ArrayList<>();

    private Cancellable timer = Cancellable.NONE;
    private @Nullable ClientId id;
    private long lastAnswerAtNs;

    SequenceReporter(EventLoop loop, ShardCaller shards, ClientClock clock, DelayedChannels delayedChannels) {
        this.clock = clock;
        this.delayedChannels = delayedChannels;
        this.loop = loop;
        this.shards = shards;
        lastAnswerAtNs = loop.getNanoTime();
    }

    /** Tells the cluster that no timer needs to wait for this client. {@code onClosed} runs soon, also without a response. */
    public void close(Runnable onClosed) {
        cancelCalls();
        Runnable finish = () -> {
            cancelCalls();
            onClosed.run();
        };
        timer = loop.schedule(id == null ? 0 : RETRY_INTERVAL_MS, TimeUnit.MILLISECONDS, finish);
        if (id != null) {
            calls.add(shards.callShard(id.shardId(), new DataRequest.CloseClient(id.key()), _ -> finish.run()));
        }
    }

    /** The first channel determines the polled shard, so most devices depend on no other shard than their mailbox's. */
    ClientId getOrCreateId(int shardId) {
        ClientId client = id;
        if (client == null) {
            client = new ClientId(shardId, loop.getRandom().nextLong(), isGateway);
            id = client;
            pollQueries(client, List.of());
        }
        return client;
    }

    @Nullable
    ClientId getId() {
        return id;
    }

    void addOpeningChannel(SendChannel channel) {
        openingChannels.add(channel);
    }

    void addChannel(SendChannel channel) {
        openingChannels.remove(channel);
        channels.put(channel.getKey(), channel);
    }

    void removeChannel(SendChannel channel) {
        openingChannels.remove(channel);
        channels.remove(channel.getKey(), channel);
    }

    private void pollQueries(ClientId client, List<DataRequest.SequenceAnswer> answers) {
        int timeoutMs = RETRY_INTERVAL_MS + (calls.isEmpty() ? DataRequest.PollQueries.HOLD_MS : 0);
        timer = loop.schedule(timeoutMs, TimeUnit.MILLISECONDS, () -> pollQueries(client, answers));
        if (calls.size() > 1) {
            calls.removeLast().cancel();
        }
        calls.add(shards.callShard(
                client.shardId(),
                new DataRequest.PollQueries(client.key(), answers),
                response -> onResponse(client, response)));
    }

    private void onResponse(ClientId client, Response response) {
        if (response instanceof DataResponse.SequenceQueries(List<DataResponse.SequenceQuery> queries)) {
            cancelCalls();
            Runnable answer = () -> {
                lastAnswerAtNs = loop.getNanoTime();
                long collectionMs = loop.getMonotonicMs();
                messageCollector.run();
                pollQueries(
                        client,
                        queries.stream()
                                .map(query -> query.asksForPromises()
                                        ? createPromises(query, collectionMs)
                                        : answerQuery(query))
                                .toList());
            };
            // Each owner has one query in flight, so a later answer saves its packets too.
            long intervalNs = Math.min(PRESSURE_DELAYS_PER_ANSWER * loop.getPressureDelayNs(), MAX_ANSWER_INTERVAL_NS);
            long delayNs = lastAnswerAtNs + intervalNs - loop.getNanoTime();
            if (delayNs > 0) {
                timer = loop.schedule(delayNs, TimeUnit.NANOSECONDS, answer);
            } else {
                answer.run();
            }
        }
    }

    private DataRequest.SequenceAnswer createPromises(DataResponse.SequenceQuery query, long collectionMs) {
        long nowMs = clock.issueTime(collectionMs);
        long releasedPromiseMs = delayedChannels.limitToOpeningChannels(nowMs);
        return new DataRequest.SequenceAnswer(
                query.id(),
                query.channels().stream()
                        .map(channels::get)
                        .map(channel -> channel == null ? releasedPromiseMs : channel.limitPromise(nowMs))
                        .map(promiseMs -> (promiseMs << 1) | (promiseMs == nowMs ? 1 : 0))
                        .toList());
    }

    private DataRequest.SequenceAnswer answerQuery(DataResponse.SequenceQuery query) {
        List<Long> sequences = new ArrayList<>(query.channels().size());
        Set<Long> openingMailboxIds = null;
        for (ChannelKey key : query.channels()) {
            SendChannel channel = channels.get(key);
            if (channel != null) {
                sequences.add(channel.reportSequence());
                continue;
            }
            if (openingMailboxIds == null) {
                openingMailboxIds = openingChannels.stream()
                        .map(SendChannel::getOpeningMailboxId)
                        .collect(Collectors.toSet());
            }
            // The query can overtake the response that names a new channel.
            sequences.add(openingMailboxIds.contains(key.mailboxId()) ? DataRequest.SequenceAnswer.OPEN : 0);
        }
        return new DataRequest.SequenceAnswer(query.id(), sequences);
    }

    private void cancelCalls() {
        timer.cancel();
        calls.forEach(Cancellable::cancel);
        calls.clear();
    }
}
