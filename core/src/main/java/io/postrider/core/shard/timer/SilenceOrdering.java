package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.DeferralTimes;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Silence;
import io.postrider.core.shard.term.ShardClock;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * Makes a message that ends a silence follow all that a relay's other sources had sent before it. A watchdog downstream defers
 * that message, and with it the whole link, so it could not wait for an older message behind it.
 */
final class SilenceOrdering {
    static final long WAITING = -1;
    static final long UNORDERED = 0;
    /** Silences that end within this time of each other share a round of queries. */
    private static final int RESOLUTION_MS = 30;

    // Where pauses are the rule, a round for each would limit the relay's throughput.
    private static final int ROUND_INTERVAL_MS = 200;
    private static final int MAX_ROUND_BURST = 96;
    /** The first messages of channels have their own budget, so that new senders do not hide the silences of others. */
    private static final int MAX_FIRST_MESSAGE_ROUND_BURST = 64;

    private final ShardClock clock;
    private final WatermarkRequester watermarks;
    private final Long2ObjectOpenHashMap<RelayState> states = new Long2ObjectOpenHashMap<>();

    /** Starts the queries that let the watermark of all sources of a mailbox pass {@code timeMs}, and returns that watermark. */
    interface WatermarkRequester {
        long requestWatermarkMs(Mailbox mailbox, long timeMs);
    }

    private static final class RelayState {
        long watermarkMs;
        /** Since when messages have waited without an advance of the watermark, or 0. */
        long waitStartMs;

        /** The last time at which a message was in that wait. */
        long waitEndMs;

        long lastEndMs;
        final RoundBudget silenceBudget = new RoundBudget(MAX_ROUND_BURST);
        final RoundBudget firstMessageBudget = new RoundBudget(MAX_FIRST_MESSAGE_ROUND_BURST);
    }

    private static final class RoundBudget {
        private final int maxBurst;
        /** When the rounds so far would have ended at their mean interval. */
        private long roundsEndMs;

        RoundBudget(int maxBurst) {
            this.maxBurst = maxBurst;
        }

        boolean tryReserveRound(long nowMs) {
            if (roundsEndMs - nowMs > (long) maxBurst * ROUND_INTERVAL_MS) {
                return false;
            }
            roundsEndMs = Math.max(roundsEndMs, nowMs) + ROUND_INTERVAL_MS;
            return true;
        }
    }

    SilenceOrdering(ShardClock clock, WatermarkRequester watermarks) {
        this.clock = clock;
        this.watermarks = watermarks;
    }

    /**
     * Returns the end that the relay may report for {@code silence}, or {@link #WAITING}, or
     * {@link #UNORDERED} if the message must pass without its silence.
     */
    long orderSilence(Mailbox relay, Silence silence, boolean isFirstAttempt) {
        long endMs = silence.endMs();
        RelayState state = states.computeIfAbsent(relay.id, _ -> new RelayState());
        long nowMs = clock.getNowMs();
        long targetMs = endMs - RESOLUTION_MS;
        if (state.watermarkMs <= targetMs) {
            if (isFirstAttempt && Math.abs(endMs - state.lastEndMs) >= RESOLUTION_MS) {
                RoundBudget budget = silence.sequence() == 1 ? state.firstMessageBudget : state.silenceBudget;
                if (!budget.tryReserveRound(nowMs)) {
                    return UNORDERED;
                }
                state.lastEndMs = endMs;
            }
            long watermarkMs = watermarks.requestWatermarkMs(relay, targetMs);
            if (watermarkMs > state.watermarkMs) {
                state.watermarkMs = watermarkMs;
                state.waitStartMs = 0;
            }
        }
        if (state.watermarkMs > targetMs) {
            return Math.min(endMs, state.watermarkMs);
        }
        DeferralTimes inherited = DeferralTimes.of(relay);
        if (state.watermarkMs == 0 && endMs + relay.clockOffsetMs <= inherited.orderingEndMs()) {
            state.waitStartMs = inherited.orderingStartMs() - relay.clockOffsetMs;
        } else if (state.waitStartMs == 0) {
            state.waitStartMs = nowMs;
        }
        state.waitEndMs = nowMs;
        return nowMs - state.waitStartMs > SilenceGate.MAX_DEFERRAL_MS ? UNORDERED : WAITING;
    }

    DeferralTimes getDeferralTimes(Mailbox relay, long timerStartMs) {
        RelayState state = states.get(relay.id);
        if (state == null) {
            DeferralTimes inherited = DeferralTimes.of(relay);
            return new DeferralTimes(timerStartMs, inherited.orderingStartMs(), inherited.orderingEndMs());
        }
        return state.waitStartMs == 0
                ? new DeferralTimes(timerStartMs, 0, 0)
                : new DeferralTimes(
                        timerStartMs, state.waitStartMs + relay.clockOffsetMs, state.waitEndMs + relay.clockOffsetMs);
    }

    void removeMailbox(Mailbox mailbox) {
        states.remove(mailbox.id);
    }
}
