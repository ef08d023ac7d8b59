package io.postrider.routing.sending;

import io.postrider.protocol.rpc.ClientTime;
import io.postrider.protocol.runtime.CoalescedTask;
import io.postrider.protocol.runtime.EventLoop;
import java.util.function.LongSupplier;

/**
 * The clock from which a client's messages get their stamps. It stops while the application waits for the cluster and sends nothing,
 * so that a fault does not look like a silence. It never makes up for that time, which would lengthen later gaps. See journal/design/logical-time.md.
 */
public final class ClientClock {
    public static final long NOT_WAITING = Long.MAX_VALUE;

    private static final int CHECK_INTERVAL_MS = 50;

    /** A shorter wait, beyond the round trip, is ordinary latency. */
    private static final int MIN_BLOCK_MS = 100;

    private static final int MAX_ROUND_TRIP_MS = 250;

    /** Returns when the oldest unfinished call of the application began, or {@link #NOT_WAITING}. */
    public LongSupplier callStartSource = () -> NOT_WAITING;

    private final EventLoop loop;
    private final BatchClock batchClock;
    private final CoalescedTask check;
    private final long epochOffsetMs;
    private volatile boolean mayAwaitAcknowledgements;
    private volatile boolean hasEventTimes = true;

    /** The channels whose acknowledgements a call awaits. */
    int awaitedChannelCount;

    private long lagMs;

    /** No stamp is below an earlier stamp or promise. */
    private long lastIssuedMs;

    private long lastSendMs = Long.MIN_VALUE;
    private long lastCheckMs;
    private long lastPauseEndMs = Long.MIN_VALUE;
    private long roundTripMs;
    private int waitingChannelCount;
    private long acknowledgementWaitStartMs = NOT_WAITING;
    private boolean isChecking;
    private boolean isStopped;
    private boolean isStoppedByCall;
    private boolean hasAcknowledgementSinceStop;
    private long lagBeforeStopMs;

    ClientClock(EventLoop loop, BatchClock batchClock) {
        this.loop = loop;
        this.batchClock = batchClock;
        epochOffsetMs = loop.getWallClockMs() - loop.getMonotonicMs();
        check = CoalescedTask.createDelayed(loop, CHECK_INTERVAL_MS, this::checkWaits);
    }

    /** Records that the application can wait for an acknowledgement outside a call. Any thread may call this. */
    public void assumeAcknowledgementWaits() {
        mayAwaitAcknowledgements = true;
    }

    public boolean mayAwaitAcknowledgements() {
        return mayAwaitAcknowledgements;
    }

    /**
     * Keeps all further messages from getting event times, because the application waits in a way that one clock cannot show: for a
     * handler, or on one thread while another sends. A fault would then look like a silence. Any thread may call this.
     */
    public void endEventTimes() {
        hasEventTimes = false;
    }

    boolean hasEventTimes() {
        return hasEventTimes;
    }

    public boolean hasStampedMessage() {
        return lastSendMs != Long.MIN_VALUE;
    }

    /** Must follow the start of each wait. */
    public void startChecks() {
        if (!isChecking && hasStampedMessage()) {
            isChecking = true;
            lastCheckMs = loop.getMonotonicMs();
            check.request();
        }
    }

    /** {@code sendMs} is on the loop's clock. */
    long stampMessage(long sendMs) {
        if (awaitedChannelCount > 0) {
            endEventTimes();
        }
        lastSendMs = sendMs;
        if (isStopped && !isStoppedByCall && !hasAcknowledgementSinceStop) {
            // The application was not waiting, so this silence was real, and its later waits cannot be told from
            // silences.
            lagMs = lagBeforeStopMs;
            isStopped = false;
            endEventTimes();
        } else if (isStopped) {
            addLag(lastCheckMs, sendMs);
            isStopped = false;
        }
        return issueTime(sendMs);
    }

    /** Returns the time at {@code monotonicMs}, below which no later message gets its stamp. */
    long issueTime(long monotonicMs) {
        lastIssuedMs = readTime(monotonicMs);
        return lastIssuedMs;
    }

    long readTime(long monotonicMs) {
        long untilMs = isStopped && !followsPause(monotonicMs) ? Math.min(monotonicMs, lastCheckMs) : monotonicMs;

        return Math.max(lastIssuedMs, untilMs + epochOffsetMs - lagMs);
    }

    /** Returns the send time of an unacknowledged message. */
    long expandStamp(int stamp) {
        return ClientTime.expandStamp(stamp, lastIssuedMs);
    }

    long getLagMs() {
        return lagMs;
    }

    /** Sets the shortest recent round trip of the stream that has sent last. */
    void setRoundTripMs(long value) {
        roundTripMs = Math.min(value, MAX_ROUND_TRIP_MS);
    }

    /** Counts a channel that has unacknowledged messages. */
    void addWaitingChannel() {
        if (waitingChannelCount++ == 0) {
            acknowledgementWaitStartMs = lastSendMs;
            startChecks();
        }
    }

    void recordAcknowledgement() {
        hasAcknowledgementSinceStop = true;
    }

    void removeWaitingChannel() {
        recordAcknowledgement();
        if (--waitingChannelCount == 0) {
            acknowledgementWaitStartMs = NOT_WAITING;
        }
    }

    /** A pause of this process is a silence, even if the application was waiting. */
    private boolean followsPause(long nowMs) {
        return nowMs - lastCheckMs >= CHECK_INTERVAL_MS + MIN_BLOCK_MS;
    }

    private void addLag(long startMs, long endMs) {
        if (endMs > startMs && !followsPause(endMs)) {

            lagMs += endMs - startMs;
        }
    }

    private void checkWaits() {
        long nowMs = loop.getMonotonicMs();
        lastPauseEndMs = followsPause(nowMs) ? nowMs : lastPauseEndMs;
        long callStartMs = callStartSource.getAsLong();
        long waitStartMs = Math.min(
                callStartMs, mayAwaitAcknowledgements && hasEventTimes ? acknowledgementWaitStartMs : NOT_WAITING);
        long lastOfferMs = Math.max(lastSendMs, Math.floorDiv(batchClock.lastOfferNs.get(), 1_000_000));
        long stopMs = waitStartMs == NOT_WAITING
                ? NOT_WAITING
                : Math.max(Math.max(waitStartMs, lastOfferMs), lastPauseEndMs) + MIN_BLOCK_MS + roundTripMs;
        if (!isStopped) {
            lagBeforeStopMs = lagMs;
            hasAcknowledgementSinceStop = false;
            isStoppedByCall = false;
        }
        isStoppedByCall |= callStartMs != NOT_WAITING;
        addLag(isStopped ? lastCheckMs : Math.max(stopMs, lastCheckMs), nowMs);
        isStopped = stopMs <= nowMs;
        lastCheckMs = nowMs;
        isChecking = waitStartMs != NOT_WAITING || waitingChannelCount > 0;
        if (isChecking) {
            check.request();
        }
    }
}
