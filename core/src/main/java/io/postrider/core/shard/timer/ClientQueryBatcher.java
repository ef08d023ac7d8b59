package io.postrider.core.shard.timer;

import io.postrider.core.context.TimeSettings;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardClock;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.rpc.ChannelPromise;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.ClientTime;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks clients for their promises, in one request at a time for each client. */
final class ClientQueryBatcher {
    private static final int MAX_REQUEST_CHANNELS = 8192;
    private static final int SHARD_CHECK_DELAY_MS = 5000;

    /** By then, a device has repeated the requests that it had in that gateway. */
    static final int MAX_GATEWAY_ABSENCE_MS = 60_000;

    private final Leadership leadership;
    private final TimeSettings settings;
    private final SharedPromises sharedPromises;
    private final BiConsumer<ClientId, Answer> listener;

    /** Each client that has a request in flight, or has had one within the interval. */
    private final Map<ClientId, Queue> queues = new HashMap<>();

    /**
     * What a client has answered between two times of the shard's clock.
     *
     * @param time null if the client has closed or timed out
     * @param absence in that case, the uncertainty of ignoring it
     */
    record Answer(long startMs, long endMs, @Nullable ClientTime time, Uncertainty absence) {}

    private record Item(@Nullable ChannelKey channel, Consumer<@Nullable ChannelPromise> callback) {}

    private static final class Queue {
        final List<Item> items = new ArrayList<>();

        /** When the open request started, or 0. */
        long requestStartMs;
    }

    /** {@code listener} gets each answer before the callbacks do. */
    ClientQueryBatcher(Leadership leadership, SharedPromises sharedPromises, BiConsumer<ClientId, Answer> listener) {
        this.leadership = leadership;
        this.listener = listener;
        this.sharedPromises = sharedPromises;
        settings = leadership.context.settings().time();
    }

    /** {@code callback} later gets a promise that the client has given after this call, or null without a channel or a client. */
    void queryPromise(ClientId client, @Nullable ChannelKey channel, Consumer<@Nullable ChannelPromise> callback) {
        Queue queue = queues.get(client);
        if (queue == null) {
            Queue newQueue = new Queue();
            queues.put(client, newQueue);
            leadership.execute(() -> sendNextRequest(client, newQueue));
            queue = newQueue;
        }
        queue.items.add(new Item(channel, callback));
    }

    /** Returns the age of the open request to {@code client}, or 0. */
    long getOpenRequestMs(ClientId client) {
        Queue queue = queues.get(client);
        return queue == null || queue.requestStartMs == 0 ? 0 : leadership.clock.getNowMs() - queue.requestStartMs;
    }

    private void sendNextRequest(ClientId client, Queue queue) {
        if (queue.items.isEmpty()) {
            queues.remove(client);
        } else {
            new Request(client, queue).sendRequest();
        }
    }

    private final class Request {
        private final long startMs = leadership.clock.getNowMs();
        private final ClientId client;
        private final Queue queue;
        private final List<Item> items;
        private Cancellable call = Cancellable.NONE;
        private final Cancellable timeout;
        private Cancellable shardCheck;

        Request(ClientId client, Queue queue) {
            this.client = client;
            this.queue = queue;
            queue.requestStartMs = startMs;
            List<Item> first = queue.items.subList(0, Math.min(queue.items.size(), MAX_REQUEST_CHANNELS));
            items = List.copyOf(first);
            first.clear();
            timeout = leadership.schedule(settings.maxLagMs(), () -> failRequest(Uncertainty.OUTAGE));
            shardCheck = leadership.schedule(SHARD_CHECK_DELAY_MS, this::checkShard);
        }

        /** After a restore, a client can name a shard that was created after the backup. */
        private void checkShard() {
            shardCheck = leadership.track(complete -> leadership
                    .context
                    .cluster()
                    .checkShardAbsence(
                            client.shardId(), () -> complete.accept(() -> failRequest(Uncertainty.CLIENT_TIMEOUT))));
        }

        void sendRequest() {
            List<ChannelKey> channels =
                    items.stream().map(Item::channel).filter(Objects::nonNull).toList();
            DataRequest.QueryClient query = new DataRequest.QueryClient(
                    client.key(), leadership.context.shardId(), channels, sharedPromises.tryBeginRequest());
            call = leadership.track(complete -> leadership
                    .context
                    .cluster()
                    .queryClient(client, query, response -> complete.accept(() -> onResponse(response))));
        }

        private void onResponse(Response response) {
            if (!(response instanceof DataResponse.ClientAnswer answer)) {
                call = leadership.schedule(settings.maxQueryIntervalMs(), this::sendRequest);
                return;
            }
            sharedPromises.recordRelayed(answer.relayedPromises(), startMs, leadership.clock.getNowMs());
            if (answer.time() == null) {
                boolean isIrrelevant = client.isGateway() && answer.absentMs() >= MAX_GATEWAY_ABSENCE_MS;
                failRequest(answer.hasTimedOut() && !isIrrelevant ? Uncertainty.CLIENT_TIMEOUT : Uncertainty.NONE);
                return;
            }
            long nowMs = leadership.clock.getNowMs();
            Runnable finish =
                    () -> finishRequest(new Answer(startMs, nowMs, answer.time(), Uncertainty.NONE), answer.promises());
            // A gateway that was paused answers before it has read its waiting requests.
            long delayMs = client.isGateway() ? ShardClock.computeHoldMs(nowMs - startMs, nowMs - startMs) : 0;
            if (delayMs == 0) {
                finish.run();
            } else {
                call = leadership.schedule(delayMs, finish);
            }
        }

        private void failRequest(Uncertainty absence) {
            finishRequest(new Answer(startMs, leadership.clock.getNowMs(), null, absence), List.of());
        }

        private void finishRequest(Answer answer, List<ChannelPromise> promises) {
            call.cancel();
            timeout.cancel();
            shardCheck.cancel();
            queue.requestStartMs = 0;
            leadership.schedule(settings.minQueryIntervalMs(), () -> sendNextRequest(client, queue));
            listener.accept(client, answer);
            int index = 0;
            for (Item item : items) {
                item.callback()
                        .accept(item.channel() != null && index < promises.size() ? promises.get(index++) : null);
            }
        }
    }
}
