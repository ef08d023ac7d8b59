package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Silence;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardClock;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.runtime.Cancellable;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds, in rounds of queries, a time such that a mailbox has accepted all that one kind of sender had sent before it.
 * Times are on the shard's clock.
 */
abstract class WatermarkSource {
    final Leadership leadership;

    private final SilenceGate gate;
    private final int toleranceMs;
    private final Consumer<Mailbox> listener;
    private final Long2ObjectOpenHashMap<Round> openRounds = new Long2ObjectOpenHashMap<>();
    private final Long2LongOpenHashMap watermarksMs = new Long2LongOpenHashMap();
    /** The mailboxes whose watermark has passed messages that may not have arrived. */
    private final Long2ObjectOpenHashMap<Uncertainty> uncertainties = new Long2ObjectOpenHashMap<>();

    private final Long2LongOpenHashMap nextStartsMs = new Long2LongOpenHashMap();

    /**
     * {@code listener} gets a mailbox whose round has ended. The watermark may pass the send time of a deferred message by {@code toleranceMs}.
     */
    WatermarkSource(Leadership leadership, SilenceGate gate, Consumer<Mailbox> listener, int toleranceMs) {
        this.toleranceMs = toleranceMs;
        this.leadership = leadership;
        this.gate = gate;
        this.listener = listener;
    }

    /** Returns false if there is nothing to ask. Otherwise {@link Round#finishRound} must follow in a later task. */
    abstract boolean startQueries(Mailbox mailbox, Round round);

    /** Returns by how much the time that a source answers for can exceed the one that was asked, because the query was in transit. */
    int getMaxQueryDelayMs() {
        return 0;
    }

    /** Returns the watermark. If that has not passed {@code dueMs}, the listener later gets {@code mailbox}. */
    final long requestWatermarkMs(Mailbox mailbox, long dueMs) {
        if (watermarksMs.get(mailbox.id) <= dueMs && needsNewRound(mailbox, dueMs)) {
            boolean replacesRound = hasOpenRound(mailbox);
            cancelRound(mailbox);
            Round round = new Round(mailbox, dueMs);
            openRounds.put(mailbox.id, round);
            long delayMs = nextStartsMs.remove(mailbox.id) - leadership.clock.getNowMs();
            if (delayMs > 0) {
                round.steps.add(leadership.schedule(delayMs, () -> {
                    if (!round.tryStartRound()) {
                        round.finishRound();
                    }
                }));
            } else if (!round.tryStartRound()) {
                round.publishWatermark();
                if (replacesRound) {
                    // Only the listener examines the other timers that awaited the cancelled round.
                    leadership.execute(() -> {
                        if (leadership.state.findMailbox(mailbox.id) == mailbox) {
                            listener.accept(mailbox);
                        }
                    });
                }
            }
        }
        return watermarksMs.get(mailbox.id);
    }

    /** A round for a later time can wait for a deferred message, which itself waits for the timer of {@code dueMs}. */
    private boolean needsNewRound(Mailbox mailbox, long dueMs) {
        Round round = openRounds.get(mailbox.id);
        if (round == null || dueMs < round.blockedFromMs) {
            return true;
        }
        long sendMs = gate.findFirstDeferredSendMs(mailbox, dueMs - toleranceMs);
        return sendMs <= Math.max(round.dueMs, round.getSentMs()) - toleranceMs
                || (getMaxQueryDelayMs() > 0
                        && sendMs < Math.min(round.firstDeferredSendMs, round.startMs + getMaxQueryDelayMs()));
    }

    final boolean hasOpenRound(Mailbox mailbox) {
        return openRounds.containsKey(mailbox.id);
    }

    /** Ends the open round without calling the listener. */
    final void cancelRound(Mailbox mailbox) {
        Round round = openRounds.remove(mailbox.id);
        if (round != null) {
            round.steps.forEach(Cancellable::cancel);
        }
    }

    final long getWatermarkMs(Mailbox mailbox) {
        return watermarksMs.get(mailbox.id);
    }

    final Uncertainty getUncertainty(Mailbox mailbox) {
        return uncertainties.getOrDefault(mailbox.id, Uncertainty.NONE);
    }

    final void advanceWatermark(Mailbox mailbox, long timeMs, Uncertainty uncertainty) {
        if (timeMs > getWatermarkMs(mailbox)) {
            watermarksMs.put(mailbox.id, timeMs);
            if (uncertainty == Uncertainty.NONE) {
                uncertainties.remove(mailbox.id);
            } else {
                uncertainties.put(mailbox.id, uncertainty);
            }
        }
    }

    /** Lets the open round outlive its mailbox's departure, and pass its watermark to {@code receiver}. Returns false if none has started. */
    final boolean detachRound(Mailbox mailbox, ObjLongConsumer<Uncertainty> receiver) {
        Round round = openRounds.get(mailbox.id);
        if (round == null || round.startMs == 0) {
            return false;
        }
        openRounds.remove(mailbox.id);
        round.receiver = receiver;
        return true;
    }

    final void removeMailbox(Mailbox mailbox) {
        cancelRound(mailbox);
        watermarksMs.remove(mailbox.id);
        uncertainties.remove(mailbox.id);
        nextStartsMs.remove(mailbox.id);
    }

    final class Round {
        final Mailbox mailbox;

        /** The calls and tasks that end with the round. */
        final List<Cancellable> steps = new ArrayList<>();

        int openQueryCount;

        /** The time from the start of this round to that of the next. */
        int intervalMs;

        private final long dueMs;
        private long startMs;
        private long watermarkMs;
        /** The send time of the first deferred message that the round knew of at its start. */
        private long firstDeferredSendMs;

        private Uncertainty uncertainty = Uncertainty.NONE;
        /** The round waits for a client that only timers due from this time need. */
        private long blockedFromMs;

        private @Nullable ObjLongConsumer<Uncertainty> receiver;

        private Round(Mailbox mailbox, long dueMs) {
            this.mailbox = mailbox;
            this.dueMs = dueMs;
        }

        /** A deferred message waits for this round, and its send time is already its channel's watermark. */
        boolean needsQuery(Channel channel) {
            Silence silence = gate.findDeferredSilence(mailbox, channel);
            // A lagging group upstream can still send for an earlier message.
            if (silence == null
                    || silence.endMs() + toleranceMs <= dueMs
                    || silence.uncertainty() == Uncertainty.BACKLOG) {
                return true;
            }
            if (silence.sequence() > channel.getLastSequence() + 1) {
                // The messages before it have yet to apply. A round that starts afterwards needs no query.
                firstDeferredSendMs = Long.MAX_VALUE;
                return true;
            }
            watermarkMs = Math.min(watermarkMs, silence.endMs() + toleranceMs);
            addUncertainty(silence.uncertainty());
            return false;
        }

        boolean releaseUnorderedSilences() {
            return gate.releaseUnorderedSilences(mailbox);
        }

        /** Records that the round does not await some messages. */
        void addUncertainty(Uncertainty added) {
            uncertainty = uncertainty.mergeWith(added);
        }

        Uncertainty getUncertainty() {
            return uncertainty;
        }

        /** Returns the time up to which the round awaits what was sent. It precedes the deferred messages, so a cycle does not await those. */
        long getSentMs() {
            return Math.min(startMs, watermarkMs - Math.max(toleranceMs, ShardClock.TOLERATED_DELAY_MS / 2));
        }

        boolean precedesDeferredMessage() {
            return getSentMs() < startMs;
        }

        /** Returns false if the round must pass {@code limitMs}, and therefore wait. */
        boolean tryLimitWatermark(long limitMs) {
            if (limitMs > dueMs) {
                watermarkMs = Math.min(watermarkMs, limitMs);
            } else {
                blockedFromMs = Math.max(blockedFromMs, limitMs);
            }
            return limitMs > dueMs;
        }

        boolean isOpen() {
            return openRounds.get(mailbox.id) == this;
        }

        void finishRound() {
            if (receiver != null) {
                steps.forEach(Cancellable::cancel);
                receiver.accept(uncertainty, watermarkMs);
            } else if (isOpen()) {
                publishWatermark();
                listener.accept(mailbox);
            }
        }

        private boolean tryStartRound() {
            startMs = leadership.clock.getNowMs();
            firstDeferredSendMs = gate.findFirstDeferredSendMs(mailbox, dueMs - toleranceMs);
            watermarkMs =
                    Math.min(startMs + ShardClock.TOLERATED_DELAY_MS - toleranceMs, firstDeferredSendMs) + toleranceMs;
            return startQueries(mailbox, this);
        }

        private void publishWatermark() {
            cancelRound(mailbox);
            advanceWatermark(mailbox, watermarkMs, uncertainty);
            if (intervalMs > 0) {
                nextStartsMs.put(mailbox.id, startMs + intervalMs);
            }
        }
    }
}
