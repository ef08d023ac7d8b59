package io.postrider.core.shard.timer;

import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardClock;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.rpc.ChannelPromise;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/** Asks clients for the last sequences that they have sent, in one request at a time for each client. */
final class ClientQueryBatcher {
    /** Replaces the sequence if the client has closed or timed out. */
    static final long CLIENT_GONE = -1;

    private static final int REQUEST_INTERVAL_MS = 25;
    private static final int MAX_REQUEST_CHANNELS = 8192;
    private static final int SHARD_CHECK_DELAY_MS = 5000;
    /** By then, a device has repeated the requests that it had in that gateway. */
    private static final int MAX_GATEWAY_ABSENCE_MS = 60_000;

    private final Leadership leadership;
    private final boolean asksForPromises;

    /** The waiting items of each client that has a request in flight, or has had one within the interval. */
    private final Map<ClientId, List<Item>> queues = new HashMap<>();

    private record Item(ChannelKey channel, ObjLongConsumer<Uncertainty> callback) {}

    ClientQueryBatcher(Leadership leadership, boolean asksForPromises) {
        this.asksForPromises = asksForPromises;
        this.leadership = leadership;
    }

    /** {@code callback} later gets a sequence or promise that the client has read after this call. */
    void querySequence(ClientId client, ChannelKey channel, ObjLongConsumer<Uncertainty> callback) {
        List<Item> queue = queues.get(client);
        if (queue == null) {
            List<Item> newQueue = new ArrayList<>();
            queues.put(client, newQueue);
            leadership.execute(() -> sendNextRequest(client, newQueue));
            queue = newQueue;
        }
        queue.add(new Item(channel, callback));
    }

    /** Returns the promise without its blocked time, and in the lowest bit whether it is the present. */
    private static long packPromise(ChannelPromise promise) {
        return ((promise.promiseMs() - promise.blockedMs()) << 1) | (promise.isPresent() ? 1 : 0);
    }

    private void sendNextRequest(ClientId client, List<Item> queue) {
        if (queue.isEmpty()) {
            queues.remove(client);
        } else {
            new Request(client, queue).sendRequest();
        }
    }

    private final class Request {
        private final long startMs = leadership.clock.getNowMs();
        private final ClientId client;
        private final List<Item> queue;
        private final List<Item> items;
        private Cancellable call = Cancellable.NONE;
        private final Cancellable timeout;
        private Cancellable shardCheck;

        Request(ClientId client, List<Item> queue) {
            this.client = client;
            this.queue = queue;
            List<Item> first = queue.subList(0, Math.min(queue.size(), MAX_REQUEST_CHANNELS));
            items = List.copyOf(first);
            first.clear();
            timeout =
                    leadership.schedule(TimerDriver.MAX_OUTAGE_MS, () -> finishRequest(List.of(), Uncertainty.OUTAGE));
            shardCheck = leadership.schedule(SHARD_CHECK_DELAY_MS, this::checkShard);
        }

        /** After a restore, a client can name a shard that was created after the backup. */
        private void checkShard() {
            shardCheck = leadership.track(complete -> leadership
                    .context
                    .cluster()
                    .checkShardAbsence(
                            client.shardId(),
                            () -> complete.accept(() -> finishRequest(List.of(), Uncertainty.CLIENT_TIMEOUT))));
        }

        void sendRequest() {
            List<ChannelKey> channels = items.stream().map(Item::channel).toList();
            DataRequest.QueryClient query =
                    new DataRequest.QueryClient(client.key(), leadership.context.shardId(), channels, asksForPromises);
            call = leadership.track(complete -> leadership
                    .context
                    .cluster()
                    .queryClient(client, query, response -> complete.accept(() -> onResponse(response))));
        }

        private void onResponse(Response response) {
            if (!(response
                    instanceof
                    DataResponse.ClientSequences(
                            List<Long> sequences,
                            boolean hasTimedOut,
                            long absentMs,
                            List<ChannelPromise> promises,
                            var _))) {
                call = leadership.schedule(TimerDriver.RETRY_DELAY_MS, this::sendRequest);
            } else if (hasTimedOut) {
                boolean isIrrelevant = client.isGateway() && absentMs >= MAX_GATEWAY_ABSENCE_MS;
                finishRequest(sequences, isIrrelevant ? Uncertainty.NONE : Uncertainty.CLIENT_TIMEOUT);
            } else {
                onAnswer(
                        asksForPromises
                                ? promises.stream()
                                        .map(ClientQueryBatcher::packPromise)
                                        .toList()
                                : sequences);
            }
        }

        /** A client that was paused answers before its application sends, and a gateway before it has read its waiting requests. */
        private void onAnswer(List<Long> sequences) {
            long elapsedMs = leadership.clock.getNowMs() - startMs;
            if (asksForPromises
                    || sequences.isEmpty()
                    || (!client.isGateway() && elapsedMs < DataRequest.EndedSilence.MIN_DURATION_MS)) {
                finishRequest(sequences, Uncertainty.NONE);
            } else {
                long delayMs = client.isGateway()
                        ? ShardClock.computeHoldMs(elapsedMs, elapsedMs)
                        : ShardClock.TOLERATED_DELAY_MS;
                call = leadership.schedule(delayMs, () -> finishRequest(sequences, Uncertainty.NONE));
            }
        }

        private void finishRequest(List<Long> sequences, Uncertainty uncertainty) {
            call.cancel();
            timeout.cancel();
            shardCheck.cancel();
            leadership.schedule(REQUEST_INTERVAL_MS, () -> sendNextRequest(client, queue));
            for (int index = 0; index < items.size(); index++) {
                items.get(index)
                        .callback()
                        .accept(uncertainty, index < sequences.size() ? sequences.get(index) : CLIENT_GONE);
            }
        }
    }
}
