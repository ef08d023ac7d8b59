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

    /** After a stop, {@code ctx.nowMs} gains this fraction until it is current. */
    private static final int CATCH_UP_DIVISOR = 16;

    /** Bounds that for an application that is blocked most of the time. */
    private static final int MAX_WALL_LAG_MS = 600_000;

    /** Returns when the oldest unfinished call of the application began, or {@link #NOT_WAITING}. */
    public LongSupplier callStartSource = () -> NOT_WAITING;

    private final EventLoop loop;
    private final BatchClock batchClock;
    private final CoalescedTask check;
    private final long epochOffsetMs;
    private volatile boolean mayAwaitAcknowledgements;
    private long lagMs;

    /** The part of the lag that {@code ctx.nowMs} had at {@link #lastStopEndMs}. */
    private long wallLagMs;

    private long lastStopEndMs;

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

    ClientClock(EventLoop loop, BatchClock batchClock) {
        this.loop = loop;
        this.batchClock = batchClock;
        epochOffsetMs = loop.getWallClockMs() - loop.getMonotonicMs();
        check = CoalescedTask.createDelayed(loop, CHECK_INTERVAL_MS, this::checkWaits);
    }

    /** Records that the application can wait for an acknowledgement, or for its consequence, outside a call. Any thread may call this. */
    public void assumeAcknowledgementWaits() {
        mayAwaitAcknowledgements = true;
    }

    public boolean mayAwaitAcknowledgements() {
        return mayAwaitAcknowledgements;
    }

    /** Must follow the start of each wait. */
    public void startChecks() {
        if (!isChecking && lastSendMs != Long.MIN_VALUE) {
            isChecking = true;
            lastCheckMs = loop.getMonotonicMs();
            check.request();
        }
    }

    /** {@code sendMs} is on the loop's clock. */
    long stampMessage(long sendMs) {
        lastSendMs = sendMs;
        if (isStopped) {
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

    /** Returns the part of the lag that {@code ctx.nowMs} has made up for. */
    long getCatchUpMs(long nowMs) {
        return lagMs - computeWallLagMs(isStopped ? lastStopEndMs : nowMs);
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

    void removeWaitingChannel() {
        if (--waitingChannelCount == 0) {
            acknowledgementWaitStartMs = NOT_WAITING;
        }
    }

    /** A pause of this process is a silence, even if the application was waiting. */
    private boolean followsPause(long nowMs) {
        return nowMs - lastCheckMs >= CHECK_INTERVAL_MS + MIN_BLOCK_MS;
    }

    private long computeWallLagMs(long nowMs) {
        return Math.max(0, wallLagMs - Math.max(0, nowMs - lastStopEndMs) / CATCH_UP_DIVISOR);
    }

    private void addLag(long startMs, long endMs) {
        if (endMs > startMs && !followsPause(endMs)) {
            wallLagMs = Math.min(MAX_WALL_LAG_MS, computeWallLagMs(startMs) + endMs - startMs);
            lagMs += endMs - startMs;
            lastStopEndMs = endMs;
        }
    }

    private void checkWaits() {
        long nowMs = loop.getMonotonicMs();
        lastPauseEndMs = followsPause(nowMs) ? nowMs : lastPauseEndMs;
        long waitStartMs = Math.min(
                callStartSource.getAsLong(), mayAwaitAcknowledgements ? acknowledgementWaitStartMs : NOT_WAITING);
        long lastOfferMs = Math.max(lastSendMs, Math.floorDiv(batchClock.lastOfferNs.get(), 1_000_000));
        long stopMs = waitStartMs == NOT_WAITING
                ? NOT_WAITING
                : Math.max(Math.max(waitStartMs, lastOfferMs), lastPauseEndMs) + MIN_BLOCK_MS + roundTripMs;
        addLag(isStopped ? lastCheckMs : Math.max(stopMs, lastCheckMs), nowMs);
        isStopped = stopMs <= nowMs;
        lastCheckMs = nowMs;
        isChecking = waitStartMs != NOT_WAITING || waitingChannelCount > 0;
        if (isChecking) {
            check.request();
        }
    }
}
