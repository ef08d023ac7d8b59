package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.DeferralTimes;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.LiveTimers;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Prefetcher;
import io.postrider.core.mailbox.RelayedSilences;
import io.postrider.core.mailbox.SenderMask;
import io.postrider.core.mailbox.Silence;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardClock;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a message that ends a silence from overtaking an overdue timer, which it would reset although the silence was real.
 *
 * <p>Only its run shows which timers a message resets, so it waits for all that messages have set. See journal/design/timers.md.
 */
public final class SilenceGate {
    /** Exceeds the holds and the timeout of a client. After it, accepting messages matters more than their order with a timer. */
    static final int MAX_DEFERRAL_MS = 10_000;

    /** Exceeds the hold of a query and the time until its caller repeats it. */
    private static final int MAX_QUERY_INTERVAL_MS = 1000;

    /** A link can need a round trip for each silence, so it could fall behind a client that always has shorter ones. */
    private static final int MIN_UNAWAITED_SILENCE_MS = 500;

    private static final long UNKNOWN_TIME = Long.MAX_VALUE;

    private final Leadership leadership;
    private final Predicate<Mailbox> awaitsSenders;
    private final Consumer<Mailbox> onDeferral;
    private final Function<Mailbox, Uncertainty> getSourceUncertainty;
    private final Prefetcher prefetcher = new Prefetcher();
    private final SilenceOrdering ordering;
    /** Each mailbox's deferred messages, by channel id. */
    private final Long2ObjectOpenHashMap<Int2ObjectOpenHashMap<Deferral>> deferrals = new Long2ObjectOpenHashMap<>();
    /** Since when each mailbox's messages have waited for the timers that were due then, or 0. */
    private final Long2LongOpenHashMap deferralStartsMs = new Long2LongOpenHashMap();

    private static final class Deferral {
        Silence silence;
        /** An offset of the relay after all messages that were sent before the silence ended, once those have arrived. */
        long laterOffset = Long.MAX_VALUE;

        /** Whether the message no longer waits for timers. */
        boolean isReleased;

        Deferral(Silence silence) {
            this.silence = silence;
        }
    }

    /** {@code onDeferral} gets a mailbox whose timers must no longer wait for a channel. */
    SilenceGate(
            Leadership leadership,
            Predicate<Mailbox> awaitsSenders,
            Consumer<Mailbox> onDeferral,
            Function<Mailbox, Uncertainty> getSourceUncertainty,
            SilenceOrdering ordering) {
        this.getSourceUncertainty = getSourceUncertainty;
        this.ordering = ordering;
        this.awaitsSenders = awaitsSenders;
        this.leadership = leadership;
        this.onDeferral = onDeferral;
    }

    /** Returns the sequence from which each channel must send again. {@code device} is the name of a device's token, or empty. */
    public Map<ChannelKey, Long> findDeferredChannels(DataRequest.Append append, String device) {
        Map<ChannelKey, Long> deferred = Map.of();
        DataResponse.LeaderTime time = append.sentAfter();
        List<DataRequest.EndedSilence> silences = append.silences();
        @Nullable Mailbox[] mailboxes = new Mailbox[Math.min(silences.size(), Prefetcher.BATCH_SIZE)];
        for (int index = 0; index < silences.size(); index++) {
            if (index % mailboxes.length == 0) {
                findMailboxes(silences, index, mailboxes);
            }
            DataRequest.EndedSilence ended = silences.get(index);
            Mailbox mailbox = mailboxes[index % mailboxes.length];
            long endMs = time != null && time.term() == leadership.term ? time.clockMs() - ended.ageMs() : UNKNOWN_TIME;
            Silence silence = new Silence(ended.sequence(), ended.durationMs(), endMs, ended.uncertainty());
            if (mailbox != null
                    && needsSilences(mailbox)
                    && !admitMessage(mailbox, ended.channelId(), device, silence)) {
                deferred = deferred.isEmpty() ? new HashMap<>() : deferred;
                deferred.merge(new ChannelKey(ended.mailboxId(), ended.channelId()), ended.sequence(), Math::min);
            }
        }
        return deferred;
    }

    /** Event times order the timers of a mailbox in logical time, but not those downstream of it. */
    private boolean needsSilences(Mailbox mailbox) {
        return !mailbox.hasLogicalTime()
                || mailbox.downstreamTimeoutMs != 0
                || mailbox.lastForwardingWaitMs != 0
                || mailbox.watched
                || deferrals.containsKey(mailbox.id);
    }

    private void findMailboxes(List<DataRequest.EndedSilence> silences, int fromIndex, @Nullable Mailbox[] mailboxes) {
        long[] mailboxIds = new long[Math.min(mailboxes.length, silences.size() - fromIndex)];
        Arrays.setAll(mailboxIds, index -> silences.get(fromIndex + index).mailboxId());
        leadership.state.findMailboxes(mailboxIds, mailboxIds.length, mailboxes);
        prefetcher.prefetchColdFields(mailboxes, mailboxIds.length);
    }

    /** Returns the silence that a deferred message of {@code channel} ends, or null. */
    @Nullable
    Silence findDeferredSilence(Mailbox mailbox, Channel channel) {
        Int2ObjectOpenHashMap<Deferral> channels = deferrals.get(mailbox.id);
        Deferral deferral = channels == null ? null : channels.get(channel.id);
        return deferral != null && deferral.silence.sequence() > channel.getLastSequence() ? deferral.silence : null;
    }

    /** Ignores messages that are much older than {@code maxSendMs}, which a dead client can leave behind. */
    public boolean hasDeferredMessage(Mailbox mailbox, long maxSendMs) {
        return findFirstDeferredSendMs(mailbox, maxSendMs - MAX_DEFERRAL_MS) <= maxSendMs;
    }

    /** Returns the earliest send time after {@code afterMs} of a deferred message, or {@link Long#MAX_VALUE}. */
    public long findFirstDeferredSendMs(Mailbox mailbox, long afterMs) {
        long firstMs = Long.MAX_VALUE;
        if (deferrals.containsKey(mailbox.id)) {
            for (Deferral deferral : deferrals.get(mailbox.id).values()) {
                long endMs = deferral.silence.endMs();
                firstMs = endMs > afterMs ? Math.min(firstMs, endMs) : firstMs;
            }
        }
        return firstMs;
    }

    /** Ends the deferrals of silences that were forwarded ahead of a lagging group, and returns whether there were any. */
    boolean releaseUnorderedSilences(Mailbox mailbox) {
        boolean hasSilence = false;
        if (deferrals.containsKey(mailbox.id)) {
            for (Deferral deferral : deferrals.get(mailbox.id).values()) {
                deferral.isReleased |= deferral.silence.uncertainty() == Uncertainty.BACKLOG;
                hasSilence |= deferral.isReleased;
            }
        }
        return hasSilence;
    }

    DeferralTimes getDeferralTimes(Mailbox mailbox) {
        long startMs = getDeferralStartMs(mailbox);
        return ordering.getDeferralTimes(mailbox, startMs == 0 ? 0 : startMs + mailbox.clockOffsetMs);
    }

    private long getDeferralStartMs(Mailbox mailbox) {
        long inheritedMs = DeferralTimes.of(mailbox).timerStartMs();
        return deferralStartsMs.getOrDefault(mailbox.id, inheritedMs == 0 ? 0 : inheritedMs - mailbox.clockOffsetMs);
    }

    void removeMailbox(Mailbox mailbox) {
        deferrals.remove(mailbox.id);
        deferralStartsMs.remove(mailbox.id);
        ordering.removeMailbox(mailbox);
        mailbox.relayedSilences = null;
    }

    /** A refusal tells a sender the time, so its next attempt can say when the silence ended. */
    boolean admitMessage(Mailbox mailbox, int channelId, String device, Silence reported) {
        if (!mailbox.selectChannel(channelId)
                || !mailbox.mayUseSelectedChannel(device)
                || reported.sequence() <= mailbox.getPredictedSequence()) {
            return true;
        }
        if (reported.uncertainty() == Uncertainty.ROUTE_BACKLOG) {
            recordSilenceWithoutDeferral(mailbox, reported);
            return true;
        }
        boolean isNext = reported.sequence() == mailbox.getPredictedSequence() + 1;
        boolean isLink = mailbox.getSelectedSender().kind() == SenderIdentity.Kind.OUTBOX;
        boolean isRelayed = mailbox.outbox != null
                && (reachesTimeout(reported, mailbox.downstreamTimeoutMs)
                        // A repeating timer downstream may be waiting for this sender.
                        || ((isLink || mailbox.watched || isAwaitedForLag(mailbox) || mayPrecedeLag(mailbox, reported))
                                && hasOneSender(mailbox)));
        if (!isNext) {
            // A client's delayed message resets the timer, but the earlier messages of a link can be those of other
            // devices.
            boolean isAdmitted = !isLink || (!isRelayed && findWatchdogDueMs(mailbox, reported) == Long.MAX_VALUE);
            if (isAdmitted && reported.uncertainty() == Uncertainty.BACKLOG) {
                // A deferral of an earlier message until the end of the lag would hide this silence.
                recordSilenceWithoutDeferral(mailbox, reported.withUncertainty(Uncertainty.ROUTE_BACKLOG));
            }
            return isAdmitted;
        }
        String sender = mailbox.getSelectedSender().name();
        Deferral previous = removeDeferral(mailbox, channelId);
        Deferral deferral = previous != null && previous.silence.sequence() == reported.sequence()
                ? previous
                : new Deferral(reported);
        long previousEndMs = deferral == previous ? deferral.silence.endMs() : 0;
        // Each attempt gives a lower bound.
        Silence silence = reported.withPosition(reported.sequence(), Math.max(previousEndMs, reported.endMs()));
        boolean awaitsTimer = !deferral.isReleased && findAwaitedDueMs(mailbox, silence) != Long.MAX_VALUE;
        if (deferral.isReleased) {
            acceptSilenceEnd(mailbox);
        }
        if (!awaitsTimer && !isRelayed) {
            return true;
        }
        if (silence.endMs() == UNKNOWN_TIME) {
            return false;
        }
        deferral.silence = silence;
        deferrals
                .computeIfAbsent(mailbox.id, _ -> new Int2ObjectOpenHashMap<>(1))
                .put(channelId, deferral);
        long endMs = isRelayed && !hasOneSender(mailbox)
                ? ordering.orderSilence(mailbox, silence, previousEndMs == 0)
                : silence.endMs();
        if (endMs > SilenceOrdering.UNORDERED && isRelayed && reachesTimeout(silence, mailbox.downstreamTimeoutMs)) {
            deferral.laterOffset = Math.min(deferral.laterOffset, mailbox.inbox.getPredictedOffset());
            endMs = awaitsGroups(mailbox, deferral) ? SilenceOrdering.WAITING : endMs;
        }
        if (awaitsTimer) {
            leadership.execute(() -> onDeferral.accept(mailbox));
        }
        if (awaitsTimer || endMs == SilenceOrdering.WAITING) {
            return false;
        }
        removeDeferral(mailbox, channelId);
        if (isRelayed && endMs != SilenceOrdering.UNORDERED) {
            getOrCreateRelayedSilences(mailbox)
                    .addSilence(
                            sender,
                            new Silence(
                                    silence.sequence(),
                                    silence.durationMs(),
                                    endMs,
                                    findRelayedUncertainty(mailbox, silence)),
                            deferral.laterOffset);
        }
        return true;
    }

    /** A query that awaits a lagging group is absent between its attempts. */
    private boolean isAwaitedForLag(Mailbox relay) {
        if (relay.groups.length < 2
                || leadership.clock.getNowMs() - relay.lastForwardingWaitMs > MAX_QUERY_INTERVAL_MS) {
            return false;
        }
        return RelayedSilences.findForwardedOffset(relay) < relay.inbox.getNextOffset();
    }

    /** A round that waits at a lagging relay downstream does not ask this one meanwhile. */
    private boolean mayPrecedeLag(Mailbox relay, Silence silence) {
        return silence.durationMs() >= MIN_UNAWAITED_SILENCE_MS
                && silence.endMs() != UNKNOWN_TIME
                && relay.lastForwardingWaitMs != 0
                && leadership.clock.getNowMs() - relay.lastForwardingWaitMs <= TimerDriver.MAX_OUTAGE_MS;
    }

    /** The expirations for the periods of {@code silence} then follow the message that ends it. */
    private void recordSilenceWithoutDeferral(Mailbox mailbox, Silence silence) {
        long nowMs = leadership.clock.getNowMs();
        if (awaitsSenders.test(mailbox)) {
            // The first call protects a longer silence whose end is deferred.
            acceptSilenceEnd(mailbox);
            separatePeriods(mailbox, silence, nowMs);
            acceptSilenceEnd(mailbox);
        }
        if (mailbox.outbox != null && hasOneSender(mailbox)) {
            getOrCreateRelayedSilences(mailbox)
                    .addSilence(
                            mailbox.getSelectedSender().name(),
                            silence.withPosition(silence.sequence(), Math.min(silence.endMs(), nowMs)),
                            Long.MAX_VALUE);
        }
    }

    private static void acceptSilenceEnd(Mailbox mailbox) {
        for (Group group : mailbox.groups) {
            if (group.hasLiveTimers()) {
                group.getLiveTimers().acceptSilenceEnd();
            }
        }
    }

    private static RelayedSilences getOrCreateRelayedSilences(Mailbox relay) {
        if (relay.relayedSilences == null) {
            relay.relayedSilences = new RelayedSilences(relay);
        }
        return relay.relayedSilences;
    }

    /** A round downstream takes the end of the silence for the watermark of its link, and does not ask the relay. */
    private Uncertainty findRelayedUncertainty(Mailbox relay, Silence silence) {
        boolean isSuspended = Arrays.stream(relay.groups).anyMatch(group -> group.error != null);
        return silence.uncertainty()
                .mergeWith(hasOneSender(relay) ? Uncertainty.NONE : getSourceUncertainty.apply(relay))
                .mergeWith(isSuspended ? Uncertainty.STALLED_RELAY : Uncertainty.NONE);
    }

    /** Returns whether one group of the relay could run a further message before another has sent for those that precede {@code deferral}. */
    private boolean awaitsGroups(Mailbox relay, Deferral deferral) {
        // Each move raises laterOffset.
        if (relay.moveHold != null
                && relay.moveHold.nextReleaseMs() - relay.clockOffsetMs - deferral.silence.endMs() > MAX_DEFERRAL_MS) {
            return false;
        }
        long offset = RelayedSilences.findForwardedOffset(relay);
        return Arrays.stream(relay.groups).filter(group -> group.error == null).count() > 1
                && offset < Math.min(deferral.laterOffset, relay.inbox.getPredictedOffset())
                && measureAgeMs(relay, offset) <= MAX_DEFERRAL_MS;
    }

    long measureAgeMs(Mailbox mailbox, long offset) {
        return leadership.context.loop().getWallClockMs()
                - mailbox.inbox.readEvent(offset).acceptedAtMs();
    }

    private @Nullable Deferral removeDeferral(Mailbox mailbox, int channelId) {
        Int2ObjectOpenHashMap<Deferral> channels = deferrals.get(mailbox.id);
        if (channels == null) {
            return null;
        }
        Deferral deferral = channels.remove(channelId);
        if (channels.isEmpty()) {
            deferrals.remove(mailbox.id);
        }
        return deferral;
    }

    private static boolean reachesTimeout(Silence silence, long timeoutMs) {
        return timeoutMs != 0 && silence.durationMs() >= Math.min(timeoutMs, Integer.MAX_VALUE);
    }

    /** Returns whether the group has yet to run an event that is older than the mailbox's shortest timeout. */
    private boolean isLagging(Group group) {
        return group.error == null
                && group.executedOffset < group.mailbox.inbox.getNextOffset()
                && measureAgeMs(group.mailbox, group.executedOffset)
                        > group.mailbox.shortestTimeoutMs + ShardClock.TOLERATED_DELAY_MS;
    }

    static boolean hasOneSender(Mailbox mailbox) {
        return mailbox.channels.asList().stream()
                        .filter(channel -> !channel.closed)
                        .limit(2)
                        .count()
                < 2;
    }

    /** Returns the earliest due time for whose tick the message must wait, or {@link Long#MAX_VALUE}. */
    private long findAwaitedDueMs(Mailbox mailbox, Silence silence) {
        if (mailbox.hasLogicalTime()) {
            return Long.MAX_VALUE;
        }
        long startMs = getDeferralStartMs(mailbox);
        long dueMs = findWatchdogDueMs(mailbox, silence);
        boolean isAwaited = startMs != 0 || awaitsSenders.test(mailbox);
        if (dueMs == Long.MAX_VALUE && !isAwaited) {
            return dueMs;
        }
        long nowMs = leadership.clock.getNowMs();
        dueMs = isAwaited ? Math.min(dueMs, separatePeriods(mailbox, silence, nowMs)) : dueMs;
        if (dueMs == Long.MAX_VALUE) {
            if (startMs != 0
                    && Arrays.stream(mailbox.groups).allMatch(group -> TimerDriver.findDueMs(group) >= nowMs)) {
                deferralStartsMs.put(mailbox.id, 0);
            }
        } else if (dueMs > startMs) {
            deferralStartsMs.put(mailbox.id, nowMs);
        } else if (nowMs - startMs > MAX_DEFERRAL_MS) {
            return Long.MAX_VALUE;
        }
        return dueMs;
    }

    /**
     * Lets repeating timers expire for each period of a silence in which they waited for the silent client. Returns the earliest
     * due time that the message must follow, or {@link Long#MAX_VALUE}. Another sender would seem silent between those expirations.
     */
    private static long separatePeriods(Mailbox mailbox, Silence silence, long nowMs) {
        if (!hasOneSender(mailbox)) {
            return Long.MAX_VALUE;
        }
        long endMs = Math.min(silence.endMs(), nowMs) + mailbox.clockOffsetMs;
        long startMs = endMs - silence.durationMs();
        boolean isLink = mailbox.getSelectedSender().kind() == SenderIdentity.Kind.OUTBOX;
        long dueMs = Long.MAX_VALUE;
        for (Group group : mailbox.groups) {
            if (group.hasLiveTimers() && group.error == null) {
                LiveTimers timers = group.getLiveTimers();
                dueMs = Math.min(dueMs, timers.separatePeriods(startMs, endMs));
                if (isLink && mailbox.lastMessageClockMs != 0) {
                    timers.recordMessageInSilence(mailbox.lastMessageClockMs + mailbox.clockOffsetMs, startMs, endMs);
                }
            }
        }
        return dueMs == Long.MAX_VALUE ? dueMs : dueMs - mailbox.clockOffsetMs;
    }

    /**
     * Returns the earliest due time of an overdue timer that the selected channel's message must follow, or
     * {@link Long#MAX_VALUE}. Another sender's timer gets the whole tolerance, so that one tick releases several messages.
     */
    private long findWatchdogDueMs(Mailbox mailbox, Silence silence) {
        if (!reachesTimeout(silence, mailbox.shortestTimeoutMs)) {
            return Long.MAX_VALUE;
        }
        long overdueMs = leadership.clock.getNowMs() - ShardClock.TOLERATED_DELAY_MS;
        int senderMask = silence.sequence() == 1 ? SenderMask.EMPTY : mailbox.hashSelectedSender();
        long tickDueMs = Math.min(silence.endMs() - ShardClock.TOLERATED_DELAY_MS, overdueMs) + mailbox.clockOffsetMs;
        long toMs = Math.min(silence.endMs(), overdueMs) + mailbox.clockOffsetMs;
        long dueMs = Long.MAX_VALUE;
        for (Group group : mailbox.groups) {
            boolean mayBackdate = group.executedOffset < group.inheritedOffset || group.findNextRunTime() != null;
            if (mayBackdate && isLagging(group) && group.getLiveTimers().proposedTickMs <= tickDueMs) {
                // The unhandled messages may set a timer that is due by then.
                dueMs = Math.min(dueMs, tickDueMs);
                if (silence.endMs() != UNKNOWN_TIME) {
                    group.getLiveTimers().requestTick(tickDueMs);
                }
            }
            if (group.hasLiveTimers()) {
                LiveTimers timers = group.getLiveTimers();
                dueMs = Math.min(dueMs, timers.findSenderDueMs(timers.proposedTickMs, toMs, senderMask));
                dueMs = Math.min(dueMs, timers.findSenderDueMs(timers.proposedTickMs, tickDueMs, SenderMask.EMPTY));
            }
        }
        return dueMs == Long.MAX_VALUE ? dueMs : dueMs - mailbox.clockOffsetMs;
    }
}
