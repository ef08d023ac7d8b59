package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardClock;
import io.postrider.core.shard.timer.InputQueries.Reading;
import io.postrider.core.shard.timer.apply.ClockAligner;
import io.postrider.core.shard.timer.apply.ClosedSenders;
import io.postrider.core.shard.timer.state.InputProgress;
import io.postrider.core.shard.timer.state.SenderClock;
import io.postrider.core.state.Command;
import io.postrider.protocol.model.TimeFlags;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.rpc.ChannelPromise;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.ClientTime;
import io.postrider.protocol.rpc.SharedPromise;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the time up to which a mailbox has all messages of a client's channel. Each batch and each answer of the client brings a
 * promise for its whole stream to this shard. Only a channel that this promise does not cover costs a query of its own.
 */
final class ClientPromises {
    /** A client whose batches still arrive is not gone, even if its polls fail. */
    private static final int BATCH_EVIDENCE_MS = 5000;

    /** An HTTP device may use its id again. After this time, its channels are awaited only from their next opening or message. */
    private static final int CLOSE_CONFIRMATION_MS = 2000;

    private static final int MIN_PROBE_INTERVAL_MS = 1000;
    private static final int MAX_PROBE_INTERVAL_MS = 60_000;
    private static final int MAX_BATCH_INTERVAL_MS = 2000;
    private static final int BATCH_JITTER_MS = 40;
    private static final int SMOOTHING_COUNT = 4;

    /** A message whose time follows the mailbox's arrival by this much was not accepted by an earlier shard. */
    private static final int ARRIVAL_MARGIN_MS = 30;

    /** The part of a tolerance that passes before a query starts and after its answer. */
    private static final int ANSWER_MARGIN_MS = 60;

    // The reading that dates a first batch must be narrow and recent. A client that gives none must not stop its own
    // messages.
    private static final int MAX_READING_WIDTH_MS = 500;
    private static final int MAX_READING_AGE_MS = 10_000;
    private static final int READING_TIMEOUT_MS = 1000;

    /** A suspension is extended this long before anything would wait for it. */
    private static final int SUSPENSION_MARGIN_MS = 250;

    final SharedPromises shared;

    private final Leadership leadership;
    private final InputQueries queries;
    private final ClientQueryBatcher batcher;
    private final int maxLagMs;
    private final int maxStreamLagMs;

    /** By client key, in the order of their last use. */
    private final Long2ObjectLinkedOpenHashMap<Stream> streams = new Long2ObjectLinkedOpenHashMap<>();

    /** A decaying maximum. */
    private long maxQueryDurationMs;

    // The client of the previous channel in a scan, which most channels share.
    private @Nullable Frontier selectedFrontier;
    private @Nullable ClientId selectedClient;
    private Stream selectedStream = new Stream();
    private SharedPromises.@Nullable Entry selectedEntry;

    private static final class Stream {
        /** The name of the token that has sent {@link #time}, or empty for other roles and for answers. */
        String device = "";

        /** The newest one whose promise holds. */
        @Nullable
        ClientTime time;

        @Nullable
        Reading reading;

        /** The client's clock at its latest batch or answer. */
        long lastContactMs;

        long lastBatchMs;
        long lastUseMs;
        long meanIntervalMs = MAX_BATCH_INTERVAL_MS;

        /** Not null if the client has closed or timed out. */
        @Nullable
        Uncertainty absence;

        long absentSinceMs;
        long lastAbsenceMs;
        long nextProbeMs;

        /** When a first batch began to wait for a reading. */
        long readingWaitStartMs;

        /** Not null while a query for the stream's promise is open. */
        @Nullable
        Set<Mailbox> waitingMailboxes;
    }

    ClientPromises(Leadership leadership, InputQueries queries) {
        this.leadership = leadership;
        this.queries = queries;
        maxLagMs = leadership.context.settings().time().maxLagMs();
        maxStreamLagMs = leadership.context.settings().time().maxStreamLagMs();
        shared = new SharedPromises(leadership);
        batcher = new ClientQueryBatcher(leadership, shared, this::recordAnswer);
    }

    /** Takes the promise of a batch that has just arrived. {@code device} is the name of a device's token, or empty. */
    void recordBatch(ClientTime time, SenderClock clock, String device) {
        long nowMs = leadership.clock.getNowMs();
        Stream stream = getStream(time.clientKey(), nowMs);
        stream.meanIntervalMs +=
                (Math.min(nowMs - stream.lastBatchMs, MAX_BATCH_INTERVAL_MS) - stream.meanIntervalMs) / SMOOTHING_COUNT;
        stream.lastBatchMs = nowMs;
        stream.absence = null;
        stream.lastContactMs = Math.max(stream.lastContactMs, time.nowMs());
        // A batch that follows no response of this leader may precede the client's knowledge that a mailbox is here.
        if (clock.hasExactBound()) {
            recordTime(
                    time.clientKey(), stream, time, new Reading(time.nowMs(), clock.minShardClockMs(), nowMs), device);
        }
    }

    /** Implements {@link TimerDriver#measureAgeMs}. */
    OptionalLong measureAgeMs(ClientId client, long clientNowMs) {
        long nowMs = leadership.clock.getNowMs();
        Stream stream = getStream(client.key(), nowMs);
        Reading reading = stream.reading;
        if (reading != null
                && reading.maxShardClockMs() - reading.minShardClockMs() <= MAX_READING_WIDTH_MS
                && nowMs - reading.maxShardClockMs() <= MAX_READING_AGE_MS) {
            return OptionalLong.of(
                    Math.max(0, nowMs - reading.maxShardClockMs() + reading.senderNowMs() - clientNowMs));
        }
        if (nowMs - stream.readingWaitStartMs > MAX_READING_AGE_MS) {
            stream.readingWaitStartMs = nowMs;
        }
        queryStream(client, stream, null);
        return nowMs - stream.readingWaitStartMs > READING_TIMEOUT_MS ? OptionalLong.of(0) : OptionalLong.empty();
    }

    private void recordTime(long clientKey, Stream stream, ClientTime time, Reading reading, String device) {
        shared.recordTime(clientKey, device, time, reading);
        if (stream.time == null || time.nowMs() >= stream.time.nowMs()) {
            stream.time = time;
            stream.reading = reading;
            stream.device = device;
        }
    }

    private void recordAnswer(ClientId client, ClientQueryBatcher.Answer answer) {
        long nowMs = leadership.clock.getNowMs();
        Stream stream = getStream(client.key(), nowMs);
        ClientTime time = answer.time();
        if (time != null) {
            stream.absence = null;
            maxQueryDurationMs = Math.max(
                    Math.min(answer.endMs() - answer.startMs(), Mailbox.MAX_TOLERANCE_MS),
                    maxQueryDurationMs - maxQueryDurationMs / SMOOTHING_COUNT);
            stream.lastContactMs = Math.max(stream.lastContactMs, time.nowMs());
            recordTime(client.key(), stream, time, new Reading(time.nowMs(), answer.startMs(), answer.endMs()), "");
        } else {
            stream.absentSinceMs = stream.absence == null ? nowMs : stream.absentSinceMs;
            stream.lastAbsenceMs = nowMs;
            stream.absence = answer.absence();
            // The mark of a stopped gateway ends after a minute, which only a probe shows.
            int maxIntervalMs = client.isGateway() && stream.absence == Uncertainty.CLIENT_TIMEOUT
                    ? MIN_PROBE_INTERVAL_MS
                    : MAX_PROBE_INTERVAL_MS;
            stream.nextProbeMs =
                    nowMs + Math.clamp((nowMs - stream.absentSinceMs) / 4, MIN_PROBE_INTERVAL_MS, maxIntervalMs);
        }
    }

    private Stream getStream(long clientKey, long nowMs) {
        Stream stream = streams.getAndMoveToLast(clientKey);
        if (stream == null) {
            while (!streams.isEmpty()
                    && nowMs - streams.get(streams.firstLongKey()).lastUseMs > MAX_PROBE_INTERVAL_MS) {
                streams.removeFirst();
            }
            stream = new Stream();
            streams.put(clientKey, stream);
        }
        stream.lastUseMs = nowMs;
        return stream;
    }

    private Stream selectStream(Frontier frontier, ClientId client, long nowMs) {
        if (frontier != selectedFrontier || !client.equals(selectedClient)) {
            selectedFrontier = frontier;
            selectedClient = client;
            selectedStream = getStream(client.key(), nowMs);
            selectedEntry = shared.findEntry(client.key(), nowMs);
        }
        return selectedStream;
    }

    /** Returns whether a message through the channel's gateway may have waited unseen, so that its arrival is not its send time. */
    boolean isGatewayDelayed(Channel channel) {
        InputProgress progress = channel.progress;
        return channel.client != null
                && (batcher.getOpenRequestMs(channel.client) > ShardClock.TOLERATED_DELAY_MS
                        || (progress != null && progress.sequence == channel.getLastSequence() && !progress.isPresent));
    }

    /** Returns the least event time of the channel's future messages, without the blocked time that has postponed no timer yet. */
    long findTimeMs(Frontier frontier, Mailbox mailbox, Channel channel, long nowMs) {
        if (channel.hasSuppliedTimes()) {
            return findSuppliedTimeMs(frontier, mailbox, channel);
        }
        ClientId client = channel.client;
        if (client == null) {
            return Frontier.EXCLUDED;
        }
        Stream stream = selectStream(frontier, client, nowMs);
        // A query gives up after the default maxLagMs, and a group may ask for more.
        boolean isAwaitedLonger = stream.absence == Uncertainty.OUTAGE && mailbox.getMaxLagMs(maxLagMs) > maxLagMs;
        if (stream.absence != null
                && !isAwaitedLonger
                && (stream.absence == Uncertainty.NONE || nowMs - stream.lastBatchMs > BATCH_EVIDENCE_MS)) {
            frontier.addMark(TimeFlags.createMark(stream.absence));
            if (stream.absence == Uncertainty.NONE
                    && !client.isGateway()
                    && stream.lastAbsenceMs - stream.absentSinceMs >= CLOSE_CONFIRMATION_MS) {
                queries.proposeOnce(
                        mailbox,
                        new Command.RecordClientClose(mailbox.id, channel.id, channel.getLastSequence(), client.key()));
            } else if (nowMs >= stream.nextProbeMs) {
                queryStream(client, stream, null);
            }
            return Frontier.EXCLUDED;
        }
        InputProgress progress = channel.progress;
        boolean hasAnswer = progress != null && progress.sequence == channel.getLastSequence();
        // The blocked time of a console must not cost each of its mailboxes an event.
        // A restarted gateway reports the blocked time since the last message of its earlier instance.
        boolean mayHaveTimers = channel.isBound()
                ? mayHaveTimers(
                        mailbox, nowMs + mailbox.clockOffsetMs - (channel.getLastStampMs() + channel.getOffsetMs()))
                : channel.getLastSequence() > 0;
        long blockedMs = progress != null && hasAnswer && mayHaveTimers
                ? Math.max(0, channel.measureNewBlockMs(progress.blockedMs))
                : 0;
        long answeredMs = progress != null && hasAnswer ? progress.promiseMs : 0;
        ClientTime time = stream.time;
        boolean isCovered = time != null
                && isCovered(stream, time, mailbox, channel)
                && !(mayHaveTimers && mayHaveNewBlock(channel, time.lastBlockMs(), time.lastDeliveryBlockMs()));
        long promiseMs = Math.max(answeredMs, time != null && isCovered ? time.promiseMs() : 0);
        SharedPromises.Entry entry = selectedEntry;
        if (entry != null && entry.promise().promiseMs() > promiseMs) {
            promiseMs = Math.max(promiseMs, findSharedPromiseMs(entry, stream, mailbox, channel, mayHaveTimers));
        }
        long stampMs = Math.max(channel.getLastStampMs(), promiseMs - blockedMs);
        long timeMs = convertTime(stream, mailbox, channel, stampMs);
        frontier.blockedMs = mailbox.isMerging() ? 0 : blockedMs;
        alignClock(frontier, stream, mailbox, channel, blockedMs);
        if (frontier.hasWallError && channel.isBound() && !hasExactReading(stream, channel)) {
            frontier.awaitsAlignment = true;
            queryStream(client, stream, mailbox);
        }
        if (timeMs < frontier.targetMs
                && !(isCovered && expectsBatch(stream, frontier.graceMs, nowMs))
                && !defersQuery(frontier, mailbox, nowMs + mailbox.clockOffsetMs - timeMs, nowMs)) {
            // The stream's promise always lags by its unacknowledged messages, which must not cost each idle channel a
            // query.
            boolean isRecent = timeMs > nowMs + mailbox.clockOffsetMs - maxStreamLagMs;
            if (time != null
                    && isCovered
                    && (isRecent || convertTime(stream, mailbox, channel, time.nowMs()) < frontier.targetMs)) {
                queryStream(client, stream, mailbox);
            } else if (convertTime(stream, mailbox, channel, answeredMs) < frontier.targetMs || blockedMs > 0) {
                queryChannel(frontier, client, mailbox, channel, nowMs);
            }
        }
        // A device behind HTTP may be about to repeat a request that a fault has delayed.
        return client.isGateway() && !channel.isBound()
                ? Math.min(timeMs, TimerHolds.predictWatermarkMs(leadership.clock, mailbox))
                : timeMs;
    }

    /** Returns whether a message that is {@code ageMs} old may have set a timer that is about to expire, here or downstream. */
    private boolean mayHaveTimers(Mailbox mailbox, long ageMs) {
        long excessMs = ageMs - 2L * maxLagMs;
        if (excessMs < mailbox.getLongestKnownTimeoutMs()) {
            return true;
        }
        for (Group group : mailbox.groups) {
            if (excessMs < group.findFirstTimerDelayMs()) {
                return true;
            }
        }
        return false;
    }

    /** The wait is replicated, so that moves do not prolong it. */
    private long findSuppliedTimeMs(Frontier frontier, Mailbox mailbox, Channel channel) {
        long timeMs = channel.getLastStampMs() + channel.getOffsetMs();
        long absentMs = leadership.clock.getNowMs() + mailbox.clockOffsetMs - channel.suppliedAtMs;
        if (channel.isSuspended()) {
            if (timeMs < frontier.targetMs + SUSPENSION_MARGIN_MS) {
                queries.proposeOnce(mailbox, new Command.ExtendSuspension(mailbox.id, channel.id));
            }
        } else if (timeMs < frontier.targetMs && absentMs > mailbox.getMaxLagMs(maxLagMs)) {
            frontier.addMark(TimeFlags.createMark(Uncertainty.OUTAGE));
            return Frontier.EXCLUDED;
        }
        // Its clock is the wall clock, so its next message or promise makes up for the lead.
        frontier.awaitsAlignment |= frontier.hasWallError
                && leadership.context.loop().getWallClockMs()
                        > leadership.clock.getNowMs() + mailbox.clockOffsetMs + mailbox.wallOffsetMs;
        return timeMs;
    }

    /** Returns 0 unless {@code entry} covers the channel. One that contradicts the channel's offset leaves the alignment to a query. */
    private long findSharedPromiseMs(
            SharedPromises.Entry entry, Stream stream, Mailbox mailbox, Channel channel, boolean mayHaveTimers) {
        if (!channel.isBound()) {
            return 0;
        }
        SharedPromise promise = entry.promise();
        // The channel may be in a lagging stream, unless the client knew then that the mailbox is here.
        boolean mayBeLagging = !promise.laggingShardIds().isEmpty()
                && (promise.laggingShardIds().contains(leadership.context.shardId())
                        || !isKnownHere(mailbox, channel)
                        || promise.promiseMs() <= stream.lastContactMs);
        return mayBeLagging
                        || (mayHaveTimers
                                && mayHaveNewBlock(channel, promise.lastBlockMs(), promise.lastDeliveryBlockMs()))
                        || promise.delayedMailboxIds().contains(mailbox.id)
                        || !isOwner(entry.device(), channel)
                        || InputQueries.isMisaligned(mailbox, channel, entry.reading())
                ? 0
                : promise.promiseMs();
    }

    /** Once a client has answered that a channel has nothing to deliver, no acknowledgement can block it before its next message. */
    private static boolean mayHaveNewBlock(Channel channel, long lastBlockMs, long lastDeliveryBlockMs) {
        InputProgress progress = channel.progress;
        long idleAtMs = progress != null && progress.isPresent && progress.sequence == channel.getLastSequence()
                ? progress.promiseMs
                : 0;
        return idleAtMs > channel.getLastStampMs()
                ? lastBlockMs > idleAtMs
                : Math.max(lastBlockMs, lastDeliveryBlockMs) > channel.getLastStampMs();
    }

    private static boolean isCovered(Stream stream, ClientTime time, Mailbox mailbox, Channel channel) {
        return isKnownHere(mailbox, channel)
                && time.promiseMs() != 0
                && (time.delayedMailboxIds().isEmpty()
                        || !time.delayedMailboxIds().contains(mailbox.id))
                && isOwner(stream.device, channel);
    }

    /** A stream covers a channel once its client has sent a message to the mailbox here, or has answered about it. */
    private static boolean isKnownHere(Mailbox mailbox, Channel channel) {
        return (channel.progress != null && channel.progress.isCovered)
                || (channel.isBound()
                        && channel.getLastStampMs() + channel.getOffsetMs() > mailbox.arrivalMs + ARRIVAL_MARGIN_MS);
    }

    private static boolean isOwner(String device, Channel channel) {
        return device.isEmpty() || device.equals(channel.sender.owner());
    }

    /** Returns a lower bound for the event time of {@code stampMs}, or 0. */
    private static long convertTime(Stream stream, Mailbox mailbox, Channel channel, long stampMs) {
        if (stampMs <= 0) {
            return 0;
        }
        if (channel.isBound()) {
            return stampMs + channel.getOffsetMs();
        }
        Reading reading = stream.reading;
        return reading == null
                ? 0
                : stampMs - reading.senderNowMs() + reading.minShardClockMs() + mailbox.clockOffsetMs;
    }

    private static boolean expectsBatch(Stream stream, long graceMs, long nowMs) {
        return stream.meanIntervalMs <= graceMs
                && nowMs - stream.lastBatchMs <= 2 * stream.meanIntervalMs + BATCH_JITTER_MS;
    }

    /** While an input's promise is only {@code ageMs} old, the answers of other clients may renew it. One query at a time fetches those. */
    private boolean defersQuery(Frontier frontier, Mailbox mailbox, long ageMs, long nowMs) {
        int toleranceMs = mailbox.getToleranceMs();
        if (frontier.graceMs == 0
                || !mailbox.isMerging()
                || ageMs >= toleranceMs - ANSWER_MARGIN_MS - maxQueryDurationMs) {
            return false;
        }
        boolean isNeeded = ageMs > toleranceMs / 2;
        frontier.hasDeferredQuery |= isNeeded;
        return !shared.tryReserveRequest(nowMs, isNeeded ? 0 : toleranceMs / 4);
    }

    private static boolean hasExactReading(Stream stream, Channel channel) {
        Reading reading = stream.reading;
        return reading != null
                && isOwner(stream.device, channel)
                && ClockAligner.isExact(channel, reading.minShardClockMs(), reading.maxShardClockMs());
    }

    private void alignClock(Frontier frontier, Stream stream, Mailbox mailbox, Channel channel, long blockedMs) {
        Reading reading = stream.reading;
        InputProgress progress = channel.progress;
        if (reading == null || !isOwner(stream.device, channel)) {
            return;
        }
        if (progress != null
                && blockedMs > 0
                && progress.isPresent
                && (InputQueries.mustLogBlocks(mailbox)
                        || ClosedSenders.hasPossibleTimer(mailbox, channel, frontier.targetMs - blockedMs))) {
            queries.proposeAlignment(mailbox, channel, reading, progress.sequence);
        } else if (InputQueries.isMisaligned(mailbox, channel, reading)) {
            frontier.awaitsAlignment = true;
            queries.proposeAlignment(mailbox, channel, reading, InputQueries.NO_BLOCK);
        }
    }

    private void queryStream(ClientId client, Stream stream, @Nullable Mailbox mailbox) {
        Set<Mailbox> waiting = stream.waitingMailboxes;
        if (waiting == null) {
            Set<Mailbox> mailboxes = new LinkedHashSet<>();
            stream.waitingMailboxes = mailboxes;
            waiting = mailboxes;
            batcher.queryPromise(client, null, _ -> {
                stream.waitingMailboxes = null;
                List.copyOf(mailboxes).forEach(queries::notifyListener);
            });
        }
        if (mailbox != null) {
            waiting.add(mailbox);
        }
    }

    private void queryChannel(Frontier frontier, ClientId client, Mailbox mailbox, Channel channel, long nowMs) {
        InputProgress progress = channel.getOrCreateProgress();
        if (!queries.tryBeginQuery(frontier, progress, nowMs)) {
            return;
        }
        long sequence = channel.getLastSequence();
        long targetMs = frontier.targetMs;
        batcher.queryPromise(client, new ChannelKey(mailbox.id, channel.id), promise -> {
            boolean isValid = promise != null && client.equals(channel.client);
            if (promise != null && isValid) {
                recordPromise(client, mailbox, channel, sequence, promise);
            }
            queries.finishQuery(
                    mailbox,
                    progress,
                    isValid
                            && (sequence != channel.getLastSequence()
                                    || (progress.isPresent && progress.blockedMs == 0)),
                    isValid && progress.isPresent && channel.isBound()
                            ? InputQueries.measureBlockWaitMs(
                                    mailbox,
                                    progress.blockedMs,
                                    targetMs - (progress.promiseMs - progress.blockedMs + channel.getOffsetMs()))
                            : 0);
        });
    }

    private void recordPromise(
            ClientId client, Mailbox mailbox, Channel channel, long sequence, ChannelPromise promise) {
        InputProgress progress = channel.getOrCreateProgress();
        // Blocked time cannot be assigned to a gap if a message has arrived meanwhile.
        progress.sequence = promise.blockedMs() == 0 && promise.isPresent() ? channel.getLastSequence() : sequence;
        progress.promiseMs = promise.promiseMs();
        progress.blockedMs = promise.blockedMs();
        progress.blockEndMs = promise.blockEndMs();
        progress.isPresent = promise.isPresent();
        progress.hasChannel = promise.hasChannel();
        progress.isCovered |= promise.isPresent() && !client.isGateway();
        Reading reading = getStream(client.key(), leadership.clock.getNowMs()).reading;
        if (reading != null && !channel.isBound() && !promise.isPresent() && !client.isGateway()) {
            // The first batch is delayed, so its arrival would give a wrong offset.
            queries.proposeAlignment(mailbox, channel, reading, InputQueries.NO_BLOCK);
        }
    }
}
