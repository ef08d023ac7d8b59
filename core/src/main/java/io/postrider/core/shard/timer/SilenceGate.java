package io.postrider.core.shard.timer;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.LiveTimers;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Prefetcher;
import io.postrider.core.mailbox.Route;
import io.postrider.core.mailbox.SenderMask;
import io.postrider.core.mailbox.Silence;
import io.postrider.core.mailbox.TimerUsage;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardClock;
import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a message that ends a silence from overtaking an overdue timer, which it would reset although the silence was real.
 *
 * <p>Timers can wait for seconds, so only the messages that are likely to reset such a timer wait with them. See journal/timers.md.
 */
public final class SilenceGate {
    /** Exceeds the holds and the timeout of a client. After it, accepting messages matters more than their order with a timer. */
    private static final int MAX_DEFERRAL_MS = 10_000;

    private static final long UNKNOWN_TIME = Long.MAX_VALUE;

    private final Leadership leadership;
    private final Predicate<Mailbox> awaitsSenders;
    private final Consumer<Mailbox> onDeferral;
    private final Prefetcher prefetcher = new Prefetcher();
    private final Long2ObjectOpenHashMap<Deferral> deferrals = new Long2ObjectOpenHashMap<>();

    /** The silences, by channel id, whose messages have waited since {@code startMs} for the timers that were due then. */
    private record Deferral(long startMs, Int2ObjectOpenHashMap<Silence> silences) {}

    /** {@code onDeferral} gets a mailbox whose timers must no longer wait for a channel. */
    SilenceGate(Leadership leadership, Predicate<Mailbox> awaitsSenders, Consumer<Mailbox> onDeferral) {
        this.awaitsSenders = awaitsSenders;
        this.leadership = leadership;
        this.onDeferral = onDeferral;
    }

    /** Returns the channels whose runs must be sent again. {@code device} is the name of a device's token, or empty. */
    public Set<ChannelKey> findDeferredChannels(DataRequest.Append append, String device) {
        Set<ChannelKey> deferred = Set.of();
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
            Silence silence = new Silence(ended.sequence(), ended.durationMs(), endMs);
            if (mailbox != null && !admitMessage(mailbox, ended.channelId(), device, silence)) {
                deferred = deferred.isEmpty() ? new HashSet<>() : deferred;
                deferred.add(new ChannelKey(ended.mailboxId(), ended.channelId()));
            }
        }
        return deferred;
    }

    private void findMailboxes(List<DataRequest.EndedSilence> silences, int fromIndex, @Nullable Mailbox[] mailboxes) {
        long[] mailboxIds = new long[Math.min(mailboxes.length, silences.size() - fromIndex)];
        Arrays.setAll(mailboxIds, index -> silences.get(fromIndex + index).mailboxId());
        leadership.state.findMailboxes(mailboxIds, mailboxIds.length, mailboxes);
        prefetcher.prefetchColdFields(mailboxes, mailboxIds.length);
    }

    /**
     * Passes a relay's last silence on with the sends of the runs from {@code firstOffset}, if only the sender that ended it can
     * have caused them. Returns false if a destination in this shard defers one.
     */
    public boolean forwardSilence(Mailbox relay, long firstOffset, List<Effect> effects) {
        if (relay.silenceMs == 0 || relay.outbox == null || firstOffset < relay.silenceOffset) {
            return true;
        }
        int durationMs = relay.silenceMs;
        if (firstOffset > relay.silenceOffset) {
            relay.silenceMs = 0;
        }
        if (relay.proposedEffectBytes > 0
                || !relay.selectChannel(relay.silenceChannelId)
                || relay.getPredictedSequence() + 1 - relay.silenceSequence
                        != relay.inbox.getPredictedOffset() - relay.silenceOffset) {
            return true;
        }
        boolean isAdmitted = true;
        for (Effect effect : effects) {
            Route route = effect instanceof Effect.Send send ? relay.outbox.findRoute(send.mailbox()) : null;
            if (route != null) {
                Silence silence =
                        new Silence(route.deliveredSequence + route.entries.size() + 1, durationMs, relay.silenceEndMs);
                route.silence = silence;
                Mailbox destination = leadership.state.findMailbox(route.destinationId);
                isAdmitted &= destination == null || admitMessage(destination, route.channelId, "", silence);
            }
        }
        return isAdmitted;
    }

    /** Returns a time before which the next message of {@code channel} was not sent, or 0 unless that message is deferred. */
    long findDeferredSendMs(Mailbox mailbox, Channel channel) {
        Deferral deferral = deferrals.get(mailbox.id);
        Silence silence = deferral == null ? null : deferral.silences().get(channel.id);
        return silence != null && silence.sequence() == channel.getLastSequence() + 1 ? silence.endMs() : 0;
    }

    /** Returns whether a deferred message was sent after {@code afterMs}, and not after {@code untilMs}. */
    boolean hasDeferredMessage(Mailbox mailbox, long afterMs, long untilMs) {
        Deferral deferral = deferrals.get(mailbox.id);
        return deferral != null
                && deferral.silences().values().stream()
                        .anyMatch(silence -> silence.endMs() > afterMs && silence.endMs() <= untilMs);
    }

    void removeMailbox(Mailbox mailbox) {
        deferrals.remove(mailbox.id);
        mailbox.silenceMs = 0;
    }

    /** A refusal tells a sender the time, so its next attempt can say when the silence ended. */
    private boolean admitMessage(Mailbox mailbox, int channelId, String device, Silence silence) {
        if (!mailbox.selectChannel(channelId)
                || !mailbox.mayUseSelectedChannel(device)
                || mailbox.getPredictedSequence() + 1 != silence.sequence()) {
            return true;
        }
        if (tryDeferMessage(mailbox, channelId, silence)) {
            return false;
        }
        if (mailbox.outbox == null) {
            return true;
        }
        if (silence.endMs() == UNKNOWN_TIME) {
            // The round trip is worthwhile only if a timer downstream may be waiting for this mailbox.
            return !mailbox.watched && !leadership.clock.isDelayed();
        }
        mailbox.silenceChannelId = channelId;
        mailbox.silenceSequence = silence.sequence();
        mailbox.silenceOffset = mailbox.inbox.getPredictedOffset();
        mailbox.silenceMs = silence.durationMs();
        mailbox.silenceEndMs = silence.endMs();
        return true;
    }

    private boolean tryDeferMessage(Mailbox mailbox, int channelId, Silence silence) {
        Deferral deferral = deferrals.get(mailbox.id);
        boolean mayReset = mailbox.shortestTimeoutMs != 0
                && mailbox.timerUsage != TimerUsage.INDEPENDENT
                && silence.durationMs() >= Math.min(mailbox.shortestTimeoutMs, Integer.MAX_VALUE);
        boolean isAwaited = deferral != null || awaitsSenders.test(mailbox);
        if (!mayReset && !isAwaited) {
            return false;
        }
        long nowMs = leadership.clock.getNowMs();
        long overdueMs = nowMs - ShardClock.TOLERATED_DELAY_MS;
        long dueMs = Math.min(
                mayReset ? findWatchdogDueMs(mailbox, silence, overdueMs) : Long.MAX_VALUE,
                isAwaited ? separatePeriods(mailbox, silence, nowMs) : Long.MAX_VALUE);
        if (dueMs == Long.MAX_VALUE) {
            if (deferral != null
                    && Arrays.stream(mailbox.groups).allMatch(group -> TimerDriver.findDueMs(group) >= nowMs)) {
                deferrals.remove(mailbox.id);
            }
            return false;
        }
        if (deferral == null || dueMs > deferral.startMs()) {
            deferral = new Deferral(nowMs, new Int2ObjectOpenHashMap<>(1));
            deferrals.put(mailbox.id, deferral);
        }
        if (nowMs - deferral.startMs() > MAX_DEFERRAL_MS) {
            return false;
        }
        if (silence.endMs() != UNKNOWN_TIME) {
            Silence previous = deferral.silences().put(channelId, silence);
            // The sender's estimate of the time can pass the due time between two attempts.
            if (previous == null || previous.sequence() != silence.sequence() || previous.endMs() <= dueMs) {
                leadership.execute(() -> onDeferral.accept(mailbox));
            }
        }
        return true;
    }

    /**
     * Lets repeating timers expire for each period of a silence in which they waited for the silent client. Returns the earliest
     * due time that the message must follow, or {@link Long#MAX_VALUE}. Another sender would seem silent between those expirations.
     */
    private static long separatePeriods(Mailbox mailbox, Silence silence, long nowMs) {
        if (mailbox.channels.asList().stream()
                        .filter(channel -> !channel.closed)
                        .limit(2)
                        .count()
                > 1) {
            return Long.MAX_VALUE;
        }
        long endMs = Math.min(silence.endMs(), nowMs) + mailbox.clockOffsetMs;
        long dueMs = Long.MAX_VALUE;
        for (Group group : mailbox.groups) {
            if (group.hasLiveTimers() && group.error == null) {
                dueMs = Math.min(dueMs, group.getLiveTimers().separatePeriods(endMs - silence.durationMs(), endMs));
            }
        }
        return dueMs == Long.MAX_VALUE ? dueMs : dueMs - mailbox.clockOffsetMs;
    }

    /**
     * Returns the earliest due time below {@code overdueMs} of a timer that the selected channel's message must follow, or
     * {@link Long#MAX_VALUE}. Another sender's timer counts only while a delay of the cluster holds it, or for a new sender,
     * which may be the same device after a restart. One dead client would otherwise stop all senders with pauses.
     */
    private long findWatchdogDueMs(Mailbox mailbox, Silence silence, long overdueMs) {
        int senderMask = silence.sequence() == 1 ? SenderMask.EMPTY : mailbox.hashSelectedSender();
        long heldFromMs = TimerDriver.limitWatermark(mailbox, leadership.clock.predictWatermarkMs(overdueMs));
        long toMs = Math.min(silence.endMs(), overdueMs) + mailbox.clockOffsetMs;
        long dueMs = Long.MAX_VALUE;
        for (Group group : mailbox.groups) {
            if (group.hasLiveTimers()) {
                LiveTimers timers = group.getLiveTimers();
                dueMs = Math.min(dueMs, timers.findSenderDueMs(timers.proposedTickMs, toMs, senderMask));
                dueMs = Math.min(
                        dueMs,
                        timers.findSenderDueMs(Math.max(timers.proposedTickMs, heldFromMs), toMs, SenderMask.EMPTY));
            }
        }
        return dueMs == Long.MAX_VALUE ? dueMs : dueMs - mailbox.clockOffsetMs;
    }
}
