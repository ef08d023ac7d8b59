package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.InputQueries.Reading;
import io.postrider.protocol.rpc.ClientTime;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.rpc.SharedPromise;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The recent promises that clients have given for all their streams, here or on other shards. The answer to a query for one client brings
 * those that its shard knows, so the number of queries hardly grows with that of idle clients. See journal/design/shared-promises.md.
 */
final class SharedPromises {
    private static final int MAX_CLIENT_COUNT = 2048;

    private final Leadership leadership;
    private final long termStartMs;

    /** By client key, in the order of their arrival. */
    private final Long2ObjectLinkedOpenHashMap<Entry> entries = new Long2ObjectLinkedOpenHashMap<>();

    private long lastRequestMs;
    private boolean isRequestReserved;

    /** {@code reading} is that of the promise's time. */
    record Entry(long clientKey, String device, SharedPromise promise, Reading reading) {}

    SharedPromises(Leadership leadership) {
        this.leadership = leadership;
        termStartMs = leadership.clock.getNowMs();
    }

    /** Returns null unless the client has a promise that can still raise a limit. */
    @Nullable
    Entry findEntry(long clientKey, long nowMs) {
        Entry entry = entries.get(clientKey);
        return entry == null || isExpired(entry.reading(), nowMs) ? null : entry;
    }

    /** Takes the shared promise of {@code time}, which the client's clock showed at {@code reading}. */
    void recordTime(long clientKey, String device, ClientTime time, Reading reading) {
        SharedPromise promise = time.sharedPromise();
        if (promise != null && promise.countExceptions() <= SharedPromise.MAX_EXCEPTION_COUNT) {
            long ageMs = Math.clamp(time.nowMs() - promise.promiseMs(), 0, Integer.MAX_VALUE);
            addEntry(clientKey, device, promise, reading.minShardClockMs() - ageMs, reading.maxShardClockMs() - ageMs);
        }
    }

    /** Takes the promises of an answer that was created between {@code startMs} and {@code endMs}. */
    void recordRelayed(List<SharedPromise.Relayed> promises, long startMs, long endMs) {
        for (SharedPromise.Relayed relayed : promises) {
            addEntry(
                    relayed.clientKey(),
                    relayed.device(),
                    relayed.promise(),
                    startMs - relayed.maxAgeMs(),
                    endMs - relayed.minAgeMs());
        }
    }

    /** Makes the next query fetch the promises of other clients, unless one has done so within {@code intervalMs} or the least interval. */
    boolean tryReserveRequest(long nowMs, int intervalMs) {
        if (nowMs - lastRequestMs
                < Math.max(intervalMs, leadership.context.settings().time().minRelayIntervalMs())) {
            return false;
        }
        lastRequestMs = nowMs;
        isRequestReserved = true;
        return true;
    }

    /** Returns whether a query that starts now fetches the promises of other clients. */
    boolean tryBeginRequest() {
        boolean isDue = isRequestReserved || tryReserveRequest(leadership.clock.getNowMs(), 0);
        isRequestReserved = false;
        return isDue;
    }

    /** Adds the known promises to {@code response} if it is an answer of a client. */
    Response attachPromises(Response response) {
        if (!(response instanceof DataResponse.ClientAnswer answer)) {
            return response;
        }
        long nowMs = leadership.clock.getNowMs();
        List<SharedPromise.Relayed> promises = new ArrayList<>(entries.size());
        for (Entry entry : entries.values()) {
            Reading reading = entry.reading();
            if (!isExpired(reading, nowMs)) {
                promises.add(new SharedPromise.Relayed(
                        entry.clientKey(),
                        entry.device(),
                        entry.promise(),
                        (int) (nowMs - reading.maxShardClockMs()),
                        (int) (nowMs - reading.minShardClockMs())));
            }
        }
        return new DataResponse.ClientAnswer(
                answer.promises(), answer.time(), answer.hasTimedOut(), answer.absentMs(), promises);
    }

    private void addEntry(long clientKey, String device, SharedPromise promise, long minClockMs, long maxClockMs) {
        long nowMs = leadership.clock.getNowMs();
        Entry previous = findEntry(clientKey, nowMs);
        // The caller can compare a promise only with what the client has sent in this term.
        if (minClockMs < termStartMs || (previous != null && previous.promise().promiseMs() >= promise.promiseMs())) {
            return;
        }
        Reading reading = new Reading(promise.promiseMs(), minClockMs, maxClockMs);
        entries.putAndMoveToLast(clientKey, new Entry(clientKey, device, promise, reading));
        while (!entries.isEmpty()
                && (entries.size() > MAX_CLIENT_COUNT
                        || isExpired(entries.get(entries.firstLongKey()).reading(), nowMs))) {
            entries.removeFirst();
        }
    }

    private static boolean isExpired(Reading reading, long nowMs) {
        return nowMs - reading.minShardClockMs() > Mailbox.MAX_TOLERANCE_MS;
    }
}
