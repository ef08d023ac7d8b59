package io.postrider.routing.sending;

import org.jspecify.annotations.Nullable;

/**
 * Measures for how long the cluster has blocked one channel since its last message: the time in which the application waited for that
 * channel, or its thread was blocked. Time counts once the wait makes progress. A message before that shows that nobody was waiting.
 */
final class ChannelClock {
    private static final long NOT_WAITING = Long.MAX_VALUE;

    private final ClientClock client;

    /** The thread of the last message. */
    private @Nullable Producer producer;

    /** The part of {@link Producer#blockedMs} that precedes the last message, or that {@link #blockedMs} includes. */
    private long producerBaseMs;

    private long lastSendMs;
    private long blockedMs;

    /** When the blocked time before the last message ended. */
    private long previousBlockEndMs;

    /** The start of the channel's own wait. */
    private long waitStartMs = NOT_WAITING;

    /** {@link #blockedMs} includes its own waits up to this time. */
    private long confirmedUntilMs = Long.MIN_VALUE;

    /** {@link #lastSendMs} at the start of the latest wait for handlers that has blocked the channel. */
    private long awaitedSendMs = Long.MIN_VALUE;

    /** Since when a gateway has been unable to accept the device's messages. */
    private long interruptionStartMs = NOT_WAITING;

    private int handlerWaitCount;
    private boolean isUnacknowledged;

    /** Whether {@link #producer} may await the acknowledgement outside a call. */
    private boolean hasWaiter;

    private int waiterGeneration;

    ChannelClock(ClientClock client) {
        this.client = client;
    }

    long getLastSendMs() {
        return lastSendMs;
    }

    /** If the channel has sent again after a wait for handlers, its thread has begun a new round. */
    void advanceProducerRound() {
        if (producer != null && lastSendMs > awaitedSendMs) {
            producer.previousRoundMs = Math.max(producer.previousRoundMs, awaitedSendMs);
        }
    }

    /** Returns whether its thread has completed a round without a message on this channel. */
    boolean isSkipped() {
        return producer != null && lastSendMs < producer.previousRoundMs;
    }

    boolean hasProducer(Producer other) {
        return producer == other;
    }

    /** Reads the first and the last field. The result has no meaning. */
    long prefetchFields() {
        return producerBaseMs + (producer == null ? 0 : 1);
    }

    /** Returns the blocked time since the previous message. {@code sendMs} is on the loop's clock. */
    long recordSend(Producer sender, long sendMs) {
        addProducerTime(0);
        endInterruption(sendMs);
        long resultMs = producer == null
                ? blockedMs
                : Math.min(
                        blockedMs + client.measureGatewayPausesMs(lastSendMs, sendMs),
                        Math.max(0, sendMs - lastSendMs));
        if (resultMs > 0) {
            previousBlockEndMs = Math.min(sendMs, findConfirmedEndMs());
        }
        if (producer != sender) {
            endProducerWait();
            producer = sender;
        }
        sender.recordSend(sendMs, sendMs - client.settings.maxWindowMs());
        producerBaseMs = sender.blockedMs;
        blockedMs = 0;
        lastSendMs = sendMs;
        waitStartMs = NOT_WAITING;
        if (!isUnacknowledged) {
            isUnacknowledged = true;
            client.addWaitingChannels(1);
            if (client.mayAwaitAcknowledgements()) {
                hasWaiter = true;
                waiterGeneration = client.addWait(sender, sendMs);
            }
        }
        return resultMs;
    }

    /** Blocks the channel from {@code sinceMs}, which may precede this process, until its next message or {@link #endInterruption}. */
    void startInterruption(long sinceMs) {
        if (interruptionStartMs == NOT_WAITING) {
            interruptionStartMs = producer == null ? sinceMs : Math.max(sinceMs, findConfirmedEndMs());
            client.addBlockedChannels(1);
        }
    }

    void endInterruption(long untilMs) {
        if (interruptionStartMs != NOT_WAITING) {
            blockedMs += measureInterruptionMs(untilMs);
            confirmedUntilMs = Math.max(confirmedUntilMs, untilMs);
            interruptionStartMs = NOT_WAITING;
            client.addBlockedChannels(-1);
        }
    }

    /** The gateway's pauses count separately once the channel has sent. */
    private long measureInterruptionMs(long untilMs) {
        return untilMs <= interruptionStartMs
                ? 0
                : untilMs
                        - interruptionStartMs
                        - (producer == null ? 0 : client.measureGatewayPausesMs(interruptionStartMs, untilMs));
    }

    /** Records that a call awaits the acknowledgement. */
    void markAwaited() {
        if (isUnacknowledged) {
            startWait(client.getMonotonicMs());
        }
    }

    /** Precedes the first message. */
    void addOpeningBlock(long startMs, long endMs) {
        blockedMs += endMs - startMs;
        confirmedUntilMs = endMs;
    }

    void addHandlerWait(long startMs) {
        handlerWaitCount++;
        awaitedSendMs = lastSendMs;
        startWait(startMs);
    }

    void removeHandlerWait() {
        if (--handlerWaitCount == 0) {
            waitStartMs = NOT_WAITING;
        }
    }

    private void startWait(long startMs) {
        if (getWaitStartMs() == NOT_WAITING) {
            addProducerTime(0);
        }
        waitStartMs = Math.min(getWaitStartMs(), startMs);
    }

    /** Returns whether the wait for it has blocked the channel. */
    boolean recordAcknowledgement(boolean isLast) {
        long previousMs = confirmedUntilMs;
        if (hasWaiter && producer != null && producer.hasWait(waiterGeneration)) {
            client.confirmBlock(producer);
        }
        confirmBlock();
        if (isLast) {
            endAcknowledgementWait();
        }
        return confirmedUntilMs != previousMs;
    }

    /** Follows the last acknowledgement, or the loss of the buffered messages. */
    void endAcknowledgementWait() {
        if (isUnacknowledged) {
            isUnacknowledged = false;
            client.addWaitingChannels(-1);
            waitStartMs = handlerWaitCount == 0 ? NOT_WAITING : waitStartMs;
        }
        endProducerWait();
    }

    private void endProducerWait() {
        if (hasWaiter && producer != null) {
            client.removeWait(producer, waiterGeneration);
            hasWaiter = false;
        }
    }

    /** Follows progress of the channel's own wait. */
    void confirmBlock() {
        long startMs = getWaitStartMs();
        if (startMs == NOT_WAITING || producer == null || !client.mayBeOverdue(startMs)) {
            return;
        }
        long nowMs = client.getMonotonicMs();
        long waitedMs = measureWaitMs(nowMs);
        if (waitedMs > 0) {
            // The thread may be in the same wait, which must count once.
            client.confirmBlock(producer);
            addProducerTime(waitedMs);
            confirmedUntilMs = nowMs;
            if (handlerWaitCount > 0) {
                client.recordBlock(nowMs);
            }
        }
    }

    /** Returns the blocked time since the last message, including that of open waits. */
    long measureBlockedMs(long nowMs) {
        if (producer == null) {
            return blockedMs + measureInterruptionMs(nowMs);
        }
        client.countBlockedTime(producer, nowMs);
        long waitedMs = Math.max(measureWaitMs(nowMs), producer.blockedMs - producerBaseMs + producer.pendingMs);
        return blockedMs
                + client.measureGatewayPausesMs(lastSendMs, nowMs)
                + Math.max(waitedMs, measureInterruptionMs(nowMs));
    }

    long getPreviousBlockEndMs() {
        return previousBlockEndMs;
    }

    /** Returns when the result of {@link #measureBlockedMs}, which must precede this call, last grew. */
    long findBlockEndMs(long nowMs) {
        return interruptionStartMs != NOT_WAITING || measureWaitMs(nowMs) > 0 ? nowMs : findConfirmedEndMs();
    }

    private long findConfirmedEndMs() {
        return producer == null
                ? confirmedUntilMs
                : Math.max(
                        Math.max(lastSendMs, confirmedUntilMs),
                        Math.max(producer.countedUntilMs, client.getLastGatewayPauseEndMs()));
    }

    private long getWaitStartMs() {
        return waitStartMs == NOT_WAITING && isUnacknowledged && client.mayAwaitAcknowledgements()
                ? lastSendMs
                : waitStartMs;
    }

    private long measureWaitMs(long nowMs) {
        long startMs = getWaitStartMs();
        return startMs == NOT_WAITING
                ? 0
                : client.measureActiveMs(Math.max(startMs + client.getThresholdMs(), confirmedUntilMs), nowMs);
    }

    /** Adds the thread's new blocked time, or {@code overlappingMs} if that is more. */
    private void addProducerTime(long overlappingMs) {
        if (producer != null) {
            blockedMs += Math.max(overlappingMs, producer.blockedMs - producerBaseMs);
            producerBaseMs = producer.blockedMs;
        }
    }
}
