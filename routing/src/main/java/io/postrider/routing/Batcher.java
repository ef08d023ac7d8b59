package io.postrider.routing;

import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CoalescedTask;
import io.postrider.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Combines items into requests of bounded size.
 *
 * <p>Items with equal keys share a lane, which bounds its unanswered requests and items. Further items wait in the lane
 * and leave in larger batches. Lanes do not delay each other.
 */
public abstract class Batcher<K, T> {
    private static final int MAX_BATCH_ITEMS = 1000;
    private static final int FULL_BATCHES_IN_FLIGHT = 4;
    private static final int DEFAULT_MAX_REQUESTS_IN_FLIGHT = 16;

    private final EventLoop loop;
    private final RequestSender sender;
    private final int maxRequestsInFlight;
    private final Map<K, Lane> lanes = new LinkedHashMap<>();

    /** Retries a request until it is answered or cancelled. */
    public interface RequestSender {
        Cancellable sendRequest(int shardId, Request request, Consumer<Response> callback);
    }

    Batcher(EventLoop loop, RequestSender sender) {
        this(loop, sender, DEFAULT_MAX_REQUESTS_IN_FLIGHT);
    }

    Batcher(EventLoop loop, RequestSender sender, int maxRequestsInFlight) {
        this.loop = loop;
        this.sender = sender;
        this.maxRequestsInFlight = maxRequestsInFlight;
    }

    abstract int getShardId(K key);

    int getMaxBatchItems(K key) {
        return MAX_BATCH_ITEMS;
    }

    /** Returns the test of whether a further item may join the request that starts with {@code first}. It is called until it fails. */
    Predicate<T> createJoinCondition(T first) {
        return _ -> true;
    }

    /** Returns the request for {@code entries}, which it may reorder. */
    abstract Request buildRequest(List<Entry> entries);

    /** Delivers the result at {@code index} of {@code response} to an item that was not cancelled. */
    abstract void deliverResult(T item, int index, Response response);

    /** Returns whether {@code response} asks for another request, with the items that are not cancelled. */
    boolean requiresRepeat(Response response) {
        return false;
    }

    /** Prepares {@code item} for that request. */
    void prepareRepeat(T item, Response response, boolean hasUnansweredCopy) {}

    final Entry addItem(K key, T item) {
        Lane lane = lanes.computeIfAbsent(key, Lane::new);
        Entry entry = new Entry(item);
        lane.queue.add(entry);
        lane.flush.request();
        return entry;
    }

    /** Returns the queued and unanswered items of {@code shardId}. */
    final List<T> listItems(int shardId) {
        List<Entry> entries = new ArrayList<>();
        for (Lane lane : lanes.values()) {
            if (getShardId(lane.key) == shardId) {
                lane.batches.forEach(batch -> entries.addAll(batch.entries));
                entries.addAll(lane.queue);
            }
        }
        return entries.stream()
                .filter(entry -> !entry.finished)
                .map(entry -> entry.item)
                .toList();
    }

    final class Entry implements PendingItem {
        final T item;
        private @Nullable Batch batch;
        private boolean dispatched;
        private boolean hasDefiniteAnswer;
        private boolean finished;

        private Entry(T item) {
            this.item = item;
        }

        @Override
        public boolean isInDoubt() {
            return dispatched;
        }

        /** Returns whether the item was sent in a transmission that got no answer. */
        boolean hasUnansweredCopy() {
            return dispatched && !hasDefiniteAnswer;
        }

        @Override
        public void cancel() {
            finished = true;

            if (batch != null && --batch.liveCount == 0) {
                batch.releaseSlot();
            }
            batch = null;
        }
    }

    private final class Lane {
        private final K key;
        private final ArrayDeque<Entry> queue = new ArrayDeque<>();
        private final List<Batch> batches = new ArrayList<>();
        private int itemsInFlight;
        private final CoalescedTask flush = new CoalescedTask(loop::execute, this::flushQueue);

        Lane(K key) {
            this.key = key;
        }

        private void flushQueue() {
            while (batches.size() < maxRequestsInFlight
                    && itemsInFlight < FULL_BATCHES_IN_FLIGHT * getMaxBatchItems(key)) {
                List<Entry> entries = pollEntries();
                if (entries.isEmpty()) {
                    break;
                }
                Batch batch = new Batch(this, entries);
                batches.add(batch);
                itemsInFlight += entries.size();
                batch.sendRequest();
            }
            if (batches.isEmpty()) {
                lanes.remove(key);
            }
        }

        private List<Entry> pollEntries() {
            List<Entry> entries = new ArrayList<>();
            Predicate<T> canJoin = null;
            while (!queue.isEmpty() && entries.size() < getMaxBatchItems(key)) {
                Entry entry = queue.getFirst();
                if (!entry.finished) {
                    if (canJoin == null) {
                        canJoin = createJoinCondition(entry.item);
                    } else if (!canJoin.test(entry.item)) {
                        break;
                    }
                    entries.add(entry);
                }
                queue.removeFirst();
            }
            return entries;
        }
    }

    private final class Batch {
        private final Lane lane;
        private final List<Entry> entries;
        private final int initialCount;
        private Cancellable call = Cancellable.NONE;
        private int liveCount;

        Batch(Lane lane, List<Entry> entries) {
            this.lane = lane;
            this.entries = entries;
            initialCount = entries.size();
            liveCount = initialCount;
            for (Entry entry : entries) {
                entry.batch = this;
                entry.dispatched = true;
            }
        }

        void sendRequest() {
            call = sender.sendRequest(getShardId(lane.key), buildRequest(entries), this::deliverResults);
        }

        private void deliverResults(Response response) {
            boolean isDefinite = call instanceof ShardCall shardCall && !shardCall.isRetransmitted();
            if (requiresRepeat(response)) {
                entries.removeIf(entry -> entry.finished);
                entries.forEach(entry -> prepareRepeat(entry.item, response, !isDefinite));
                sendRequest();
                return;
            }
            for (int index = 0; index < entries.size(); index++) {
                Entry entry = entries.get(index);
                if (!entry.finished) {
                    entry.hasDefiniteAnswer = isDefinite;
                    entry.cancel();
                    deliverResult(entry.item, index, response);
                }
            }
        }

        void releaseSlot() {
            call.cancel();
            lane.batches.remove(this);
            lane.itemsInFlight -= initialCount;
            lane.flush.request();
        }
    }
}
