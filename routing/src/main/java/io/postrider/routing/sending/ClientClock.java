package io.postrider.routing.sending;

import io.postrider.protocol.rpc.ClientTime;
import io.postrider.protocol.runtime.CoalescedTask;
import io.postrider.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The clock from which a client's messages get their stamps. It also measures for how long the cluster blocks each {@link Producer},
 * so that a fault does not look like a silence. See journal/design/blocked-senders.md.
 */
public final class ClientClock {
    private static final int MAX_PAUSE_COUNT = 64;
    private static final int MIN_GATEWAY_PAUSE_MS = 1000;

    /** Passes the messages that the application has sent on other threads to their channels. */
    public Runnable messageCollector = () -> {};

    /** Gets the thread of each message, once the client has a subscription. */
    public @Nullable Consumer<Producer> sendListener;

    /** While a poll is open, the application may await the replies to its unacknowledged messages. */
    public int openPollCount;

    public final ClockSettings settings;

    private final EventLoop loop;
    private final CoalescedTask check;
    private final long epochOffsetMs;

    @SuppressWarnings("ThreadLocalUsage") // Each client has its own producers.
    private final ThreadLocal<Producer> producers = ThreadLocal.withInitial(Producer::new);

    private final List<Producer> waitingProducers = new ArrayList<>();

    /** The latest pauses of this process. They are silences, even if the application was waiting. */
    private final List<Pause> pauses = new ArrayList<>();

    private volatile boolean mayAwaitAcknowledgements;

    /** No stamp is below an earlier stamp or promise. */
    private long lastIssuedMs;

    // These times are on the loop's clock.
    private long lastPromiseMs = Long.MIN_VALUE / 2;
    private long lastBlockMs = Long.MIN_VALUE / 2;
    private long lastCheckMs;

    private long lastGatewayPauseEndMs = Long.MIN_VALUE;

    private boolean isGateway;
    private long thresholdMs;
    private int waitingChannelCount;
    private int blockedChannelCount;
    private boolean hasBlockedProducer;

    private record Pause(long startMs, long endMs) {}

    /** An open wait of the application for the cluster. */
    public interface Wait {
        /** Counts the time that it has blocked so far. */
        void confirm();

        /** Discards the time since the last confirmation. */
        void end();
    }

    ClientClock(EventLoop loop, ClockSettings settings) {
        this.loop = loop;
        this.settings = settings;
        thresholdMs = settings.minBlockMs();
        epochOffsetMs = loop.getWallClockMs() - loop.getMonotonicMs();
        check = CoalescedTask.createDelayed(loop, settings.checkIntervalMs(), this::checkWaits);
    }

    /** Returns the producer of the current thread. Any thread may call this. */
    public Producer getProducer() {
        return producers.get();
    }

    /** Records that the application can wait for an acknowledgement outside a call. Any thread may call this. */
    public void assumeAcknowledgementWaits() {
        mayAwaitAcknowledgements = true;
    }

    /** Makes each long pause of this process blocked time, since its devices cannot send meanwhile. */
    public void representDevices() {
        isGateway = true;
        requestChecks();
    }

    /** Returns for how long a gateway was paused between the two times. */
    long measureGatewayPausesMs(long startMs, long endMs) {
        if (isGateway) {
            detectPause(endMs);
        }
        long pausedMs = 0;
        for (int index = 0; lastGatewayPauseEndMs > startMs && index < pauses.size(); index++) {
            Pause pause = pauses.get(index);
            if (pause.endMs() - pause.startMs() >= MIN_GATEWAY_PAUSE_MS) {
                pausedMs += Math.max(0, Math.min(endMs, pause.endMs()) - Math.max(startMs, pause.startMs()));
            }
        }
        return pausedMs;
    }

    long getLastGatewayPauseEndMs() {
        return lastGatewayPauseEndMs;
    }

    void addBlockedChannels(int count) {
        blockedChannelCount += count;
        recordBlock(loop.getMonotonicMs());
    }

    boolean mayAwaitAcknowledgements() {
        return mayAwaitAcknowledgements || openPollCount > 0;
    }

    /** Returns the duration from which a wait blocks. */
    public long getThresholdMs() {
        return thresholdMs;
    }

    /** Records that {@code producer} waits since {@code startMs} on the loop's clock. The result must be ended once. */
    public Wait startWait(Producer producer, long startMs) {
        int generation = addWait(producer, startMs);
        return new Wait() {
            @Override
            public void confirm() {
                if (producer.hasWait(generation)) {
                    confirmBlock(producer);
                }
            }

            @Override
            public void end() {
                removeWait(producer, generation);
            }
        };
    }

    /** Records that the application waits for the handlers of the messages of {@code channels}, until each sends again. */
    public Wait startHandlerWait(List<SendChannel> channels) {
        long startMs = loop.getMonotonicMs() - thresholdMs;
        List<ChannelClock> clocks =
                channels.stream().map(channel -> channel.clock).toList();
        clocks.forEach(clock -> clock.addHandlerWait(startMs));
        blockedChannelCount += clocks.size();
        requestChecks();
        return new Wait() {
            @Override
            public void confirm() {
                clocks.forEach(ChannelClock::confirmBlock);
            }

            @Override
            public void end() {
                clocks.forEach(ChannelClock::removeHandlerWait);
                blockedChannelCount -= clocks.size();
            }
        };
    }

    int addWait(Producer producer, long startMs) {
        if (!producer.isListed) {
            producer.isListed = true;
            waitingProducers.add(producer);
            requestChecks();
        }
        return producer.addWait(startMs);
    }

    void removeWait(Producer producer, int generation) {
        producer.removeWait(generation);
        if (!producer.isWaiting()) {
            producer.pendingMs = 0;
        }
    }

    /** Counts the channels with unacknowledged messages, for whose waits pauses must be known. */
    void addWaitingChannels(int count) {
        waitingChannelCount += count;
        requestChecks();
    }

    /** Returns whether a wait since {@code startMs} may have reached the threshold. It does not read the loop's clock. */
    boolean mayBeOverdue(long startMs) {
        return lastCheckMs + settings.checkIntervalMs() - startMs >= thresholdMs;
    }

    long getMonotonicMs() {
        return loop.getMonotonicMs();
    }

    /** Follows progress of a wait of {@code producer}. */
    void confirmBlock(Producer producer) {
        if (mayBeOverdue(producer.lastSendMs)) {
            countBlockedTime(producer, loop.getMonotonicMs());
            producer.blockedMs += producer.pendingMs;
            producer.pendingMs = 0;
        }
    }

    /** Adds the time up to {@code nowMs} to the pending time of {@code producer}, and returns whether it is blocked. */
    boolean countBlockedTime(Producer producer, long nowMs) {
        long startMs = getBlockStartMs(producer);
        // A thread that only makes calls has no channel to block, and must not void the promises for those of other
        // threads.
        if (!producer.isWaiting() || !producer.hasSent() || startMs >= nowMs) {
            return false;
        }
        // A block cannot start before a promise that has not mentioned it.
        long fromMs = producer.countedUntilMs >= startMs ? producer.countedUntilMs : Math.max(startMs, lastPromiseMs);
        producer.pendingMs += measureActiveMs(fromMs, nowMs);
        producer.countedUntilMs = nowMs;
        hasBlockedProducer = true;
        recordBlock(nowMs);
        return true;
    }

    private long getBlockStartMs(Producer producer) {
        return Math.max(producer.lastSendMs, producer.waitStartMs) + thresholdMs;
    }

    void recordBlock(long nowMs) {
        lastBlockMs = nowMs;
    }

    /** Returns for how long this process ran between the two times, of which the second is the present. */
    long measureActiveMs(long startMs, long nowMs) {
        if (startMs >= nowMs) {
            return 0;
        }
        detectPause(nowMs);
        long activeMs = nowMs - startMs;
        for (int index = pauses.size() - 1; index >= 0 && pauses.get(index).endMs() > startMs; index--) {
            Pause pause = pauses.get(index);
            activeMs -= pause.endMs() - Math.max(startMs, pause.startMs());
        }
        return activeMs;
    }

    /** Returns the time at {@code monotonicMs}, below which no later message gets its stamp. */
    long issueTime(long monotonicMs) {
        lastIssuedMs = readTime(monotonicMs);
        return lastIssuedMs;
    }

    long getLastIssuedMs() {
        return lastIssuedMs;
    }

    long readTime(long monotonicMs) {
        return Math.max(lastIssuedMs, monotonicMs + epochOffsetMs);
    }

    /** Unlike {@link #readTime}, it can return a time before the last stamp. */
    long convertTime(long monotonicMs) {
        return monotonicMs + epochOffsetMs;
    }

    /** Records a promise up to {@code promiseMs}, and returns {@link ClientTime#lastBlockMs} for it. */
    long recordPromise(long promiseMs) {
        if (isGateway) {
            detectPause(loop.getMonotonicMs());
        }
        lastPromiseMs = Math.max(lastPromiseMs, promiseMs - epochOffsetMs);
        return hasBlockedProducer || blockedChannelCount > 0
                ? readTime(loop.getMonotonicMs()) + 1
                : Math.max(0, lastBlockMs + epochOffsetMs);
    }

    /** Returns the send time of an unacknowledged message. */
    long expandStamp(int stamp) {
        return ClientTime.expandStamp(stamp, lastIssuedMs);
    }

    /** Sets the shortest recent round trip of the stream that has sent last. */
    void setRoundTripMs(long roundTripMs) {
        thresholdMs = settings.minBlockMs() + Math.min(roundTripMs, settings.maxRoundTripMs());
    }

    private void requestChecks() {
        if (!check.isRequested()) {
            lastCheckMs = loop.getMonotonicMs();
            check.request();
        }
    }

    private void detectPause(long nowMs) {
        if (check.isRequested() && nowMs - lastCheckMs >= settings.checkIntervalMs() + settings.minBlockMs()) {
            pauses.add(new Pause(lastCheckMs, nowMs));
            if (isGateway && nowMs - lastCheckMs >= MIN_GATEWAY_PAUSE_MS) {
                lastGatewayPauseEndMs = nowMs;
                recordBlock(nowMs);
            }
            lastCheckMs = nowMs;
            if (pauses.size() > MAX_PAUSE_COUNT) {
                pauses.removeFirst();
            }
        }
    }

    private void checkWaits() {
        long nowMs = loop.getMonotonicMs();
        if (isGateway || waitingChannelCount + blockedChannelCount > 0 || !waitingProducers.isEmpty()) {
            check.request();
        }
        detectPause(nowMs);
        lastCheckMs = nowMs;
        if (waitingProducers.stream().anyMatch(producer -> producer.isWaiting() && getBlockStartMs(producer) < nowMs)) {
            messageCollector.run();
        }
        hasBlockedProducer = false;
        waitingProducers.removeIf(producer -> {
            countBlockedTime(producer, nowMs);
            producer.isListed = producer.isWaiting();
            return !producer.isListed;
        });
    }
}
