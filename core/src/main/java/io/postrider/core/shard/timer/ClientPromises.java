package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.SenderClock;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.ClientTime;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the time up to which a mailbox in logical time has all messages of its client. Each batch of the client brings such a promise
 * for the whole shard. Only a mailbox that no batch will cover soon costs a query. See journal/design/logical-time.md.
 */
public final class ClientPromises {
    /** A timer waits for the next batch for about this fraction of its delay. */
    private static final int GRACE_DIVISOR = 16;

    private static final int MIN_GRACE_MS = 40;
    private static final int MAX_GRACE_MS = 1000;
    private static final int MIN_CHECK_INTERVAL_MS = 16;
    private static final int STREAM_RETENTION_MS = 5000;
    private static final int SMOOTHING_COUNT = 4;

    private final Leadership leadership;
    private final ClientQueryBatcher queries;
    private final BiConsumer<Mailbox, Promise> listener;

    /** By client key, in the order of their last batches. */
    private final Long2ObjectLinkedOpenHashMap<Stream> streams = new Long2ObjectLinkedOpenHashMap<>();

    private final Long2ObjectOpenHashMap<Wait> waits = new Long2ObjectOpenHashMap<>();

    /**
     * The mailbox has all messages whose event times are below {@code timeMs}.
     *
     * @param clock null only in {@link #NONE}
     */
    record Promise(long timeMs, @Nullable SenderClock clock) {
        static final Promise NONE = new Promise(0, null);
    }

    private static final class Stream {
        String device = "";
        long clientNowMs;

        @Nullable
        SenderClock clock;

        long promiseMs;
        long lastBlockMs;
        List<Long> delayedMailboxIds = List.of();
        long lastBatchMs;
        long meanIntervalMs = MAX_GRACE_MS;
    }

    /** The queries about a mailbox since its promise last advanced. */
    private static final class Wait {
        long promiseMs;
        int stalledMs;
        long queryStartMs;
        long lastAnswerMs;
        boolean awaitsAnswer;
    }

    /** {@code listener} gets the answer to each query. */
    ClientPromises(Leadership leadership, BiConsumer<Mailbox, Promise> listener) {
        this.leadership = leadership;
        this.listener = listener;
        queries = new ClientQueryBatcher(leadership, true);
    }

    /** Takes the promise of a batch that has just arrived. {@code device} is the name of a device's token, or empty. */
    public void recordBatch(ClientTime time, SenderClock clock, String device) {
        long nowMs = leadership.clock.getNowMs();
        Stream stream = streams.getAndMoveToLast(time.clientKey());
        if (stream == null) {
            while (!streams.isEmpty()
                    && nowMs - streams.get(streams.firstLongKey()).lastBatchMs > STREAM_RETENTION_MS) {
                streams.removeFirst();
            }
            stream = new Stream();
            streams.put(time.clientKey(), stream);
        } else {
            stream.meanIntervalMs +=
                    (Math.min(nowMs - stream.lastBatchMs, 2 * MAX_GRACE_MS) - stream.meanIntervalMs) / SMOOTHING_COUNT;
        }
        stream.lastBatchMs = nowMs;
        // An older batch may precede the client's knowledge that a mailbox is here.
        if (time.nowMs() >= stream.clientNowMs) {
            stream.lastBlockMs = time.lastBlockMs();
            stream.device = device;
            stream.clientNowMs = time.nowMs();
            stream.promiseMs = clock.hasExactBound() ? time.promiseMs() : 0;
            stream.clock = clock;
            stream.delayedMailboxIds = time.delayedMailboxIds();
        }
    }

    /** Returns whether the mailbox's timers wait for promises. They do not if it has several senders, or if its client is gone. */
    boolean isAwaited(Mailbox mailbox) {
        if (!mailbox.hasLogicalTime()) {
            return false;
        }
        Channel channel = getChannel(mailbox);
        return channel.getLiveClient() != null
                || (channel.getUncertainty() == Uncertainty.CLIENT_TIMEOUT && findStream(channel) != null);
    }

    /** Returns the promise of the last batch. */
    Promise findPushedPromise(Mailbox mailbox) {
        Stream stream = findCoveringStream(mailbox);
        return stream == null ? Promise.NONE : new Promise(stream.promiseMs + mailbox.inputOffsetMs, stream.clock);
    }

    /** Returns when to look for a further batch, or 0 if a timer with {@code dueMs} and {@code delayMs} should not wait for one. */
    long findNextCheckMs(Mailbox mailbox, long dueMs, long delayMs) {
        Stream stream = findCoveringStream(mailbox);
        long nowMs = leadership.clock.getNowMs();
        long graceMs = Math.clamp(delayMs / GRACE_DIVISOR, MIN_GRACE_MS, MAX_GRACE_MS);
        boolean expectsBatch = stream != null
                && stream.meanIntervalMs <= graceMs
                && nowMs - stream.lastBatchMs <= 2 * stream.meanIntervalMs + MIN_GRACE_MS
                && nowMs - dueMs < 2 * graceMs;
        return expectsBatch ? nowMs + Math.max(MIN_CHECK_INTERVAL_MS, (nowMs - dueMs) / 2) : 0;
    }

    /** Asks the client, unless a query is in flight. */
    void requestPromise(Mailbox mailbox) {
        Wait wait = waits.computeIfAbsent(mailbox.id, _ -> new Wait());
        if (wait.awaitsAnswer) {
            return;
        }
        wait.awaitsAnswer = true;
        wait.queryStartMs = leadership.clock.getNowMs();
        Channel channel = getChannel(mailbox);
        ClientId client = Objects.requireNonNull(channel.client);
        queries.querySequence(client, new ChannelKey(mailbox.id, channel.id), (uncertainty, answer) -> {
            if (waits.get(mailbox.id) == wait) {
                wait.awaitsAnswer = false;
                boolean isCurrent = mailbox.hasLogicalTime()
                        && mailbox.clockChannelId == channel.id
                        && client.equals(channel.client);
                listener.accept(
                        mailbox, isCurrent ? evaluateAnswer(mailbox, client, wait, uncertainty, answer) : Promise.NONE);
            }
        });
    }

    /** Forgets the queries about a mailbox that has left. */
    void removeMailbox(Mailbox mailbox) {
        waits.remove(mailbox.id);
    }

    void onTickProposed(Mailbox mailbox) {
        Wait wait = waits.isEmpty() ? null : waits.get(mailbox.id);
        if (wait != null && !wait.awaitsAnswer) {
            waits.remove(mailbox.id);
        }
    }

    private Promise evaluateAnswer(Mailbox mailbox, ClientId client, Wait wait, Uncertainty uncertainty, long answer) {
        boolean isGone = answer == ClientQueryBatcher.CLIENT_GONE;
        long stampMs = answer >> 1;
        long promiseMs = stampMs + mailbox.inputOffsetMs;
        long nowMs = leadership.clock.getNowMs();
        // Time in which this shard or this leader did not work is no fault of the client.
        wait.stalledMs = promiseMs > wait.promiseMs || leadership.clock.isDelayed()
                ? 0
                : wait.stalledMs + (int) Math.min(nowMs - wait.lastAnswerMs, 2 * TimerDriver.RETRY_DELAY_MS);
        wait.promiseMs = promiseMs;
        wait.lastAnswerMs = nowMs;
        if (isGone || wait.stalledMs > TimerDriver.MAX_OUTAGE_MS) {
            getChannel(mailbox).ignoreClient(isGone ? uncertainty : Uncertainty.OUTAGE);
            waits.remove(mailbox.id);
            return Promise.NONE;
        }
        boolean isPresent = (answer & 1) != 0;
        // The offset of the mailbox's last batch lacks the time for which the client's clock has stopped since.
        long minWallOffsetMs = leadership.context.loop().getWallClockMs() - (nowMs - wait.queryStartMs) - stampMs;
        long wallOffsetMs = isPresent && minWallOffsetMs > mailbox.inputWallOffsetMs + SenderClock.MAX_WALL_ERROR_MS
                ? minWallOffsetMs
                : mailbox.inputWallOffsetMs;
        return new Promise(
                promiseMs,
                new SenderClock(client.key(), stampMs, wallOffsetMs, wait.queryStartMs, isPresent, List.of()));
    }

    /** A stream covers a mailbox once the client has sent it a message on this shard. */
    private @Nullable Stream findCoveringStream(Mailbox mailbox) {
        Stream stream = mailbox.lastMessageClockMs == 0 ? null : findStream(getChannel(mailbox));
        return stream == null
                        || stream.promiseMs == 0
                        || mailbox.lastStampMs < stream.lastBlockMs
                        || stream.delayedMailboxIds.contains(mailbox.id)
                ? null
                : stream;
    }

    /** Returns null unless the channel's client has sent a recent batch. */
    private @Nullable Stream findStream(Channel channel) {
        Stream stream = streams.get(Objects.requireNonNull(channel.client).key());
        return stream != null
                        && leadership.clock.getNowMs() - stream.lastBatchMs <= STREAM_RETENTION_MS
                        && (stream.device.isEmpty() || stream.device.equals(channel.sender.owner()))
                ? stream
                : null;
    }

    private static Channel getChannel(Mailbox mailbox) {
        return Objects.requireNonNull(mailbox.channels.findById(mailbox.clockChannelId));
    }
}
