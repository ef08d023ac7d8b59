package io.postrider.agent.forward;

import java.util.concurrent.TimeUnit;

/** Makes the time in which the agent does not read a followed file a wait of its device, unless the next read finds nothing. Only the loop may use it. */
public final class FollowerWaits {
    private final Forwarder forwarder;
    private final String sender;
    private long lastReadNs = System.nanoTime();
    private boolean isWaiting;

    public FollowerWaits(Forwarder forwarder, String sender) {
        this.forwarder = forwarder;
        this.sender = sender;
    }

    /** Precedes each line. The file had no new line at {@code emptyReadNs}. */
    public void recordLine(long emptyReadNs) {
        recordEmptyRead(emptyReadNs);
        lastReadNs = System.nanoTime();
        if (isWaiting) {
            isWaiting = false;
            forwarder.getDevice(sender).endWait();
        }
    }

    public void runTick(long emptyReadNs) {
        recordEmptyRead(emptyReadNs);
        long unreadMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastReadNs);
        if (!isWaiting && unreadMs > WaitTracker.MIN_WAIT_MS) {
            isWaiting = true;
            forwarder.getDevice(sender).waits.startWait(forwarder.readTimeMs() - unreadMs);
        }
    }

    private void recordEmptyRead(long emptyReadNs) {
        if (emptyReadNs - lastReadNs > 0) {
            lastReadNs = emptyReadNs;
            if (isWaiting) {
                isWaiting = false;
                forwarder.getDevice(sender).cancelWait();
            }
        }
    }
}
