package io.postrider.agent.forward;

import io.postrider.client.DeviceWait;
import io.postrider.client.Sender;
import org.jspecify.annotations.Nullable;

/**
 * One sender name, whose channels share its waits for the agent. With a spool they record those as items. Without one the client
 * measures blocked time, and this class tells it of the waits. Only the loop may use it.
 */
public final class Device {
    /** The client gets no shorter wait, so that ordinary messages cost nothing. */
    private static final long MIN_REPORTED_WAIT_MS = 50;

    final String name;
    final WaitTracker waits = new WaitTracker();
    int channelCount;

    private final Forwarder forwarder;
    private int connectionCount;
    private @Nullable DeviceWait clientWait;
    private @Nullable Sender clientWaitSender;

    /** Whether a message has followed the start of {@link #clientWait}, which the client then forgets after a while. */
    private boolean isClientWaitStale;

    /** Whether a channel has reported since the last tick that it cannot pass on the device's messages. */
    private boolean hasDelayedChannel;

    Device(Forwarder forwarder, String name) {
        this.forwarder = forwarder;
        this.name = name;
    }

    /** The connection has waited for {@code waitedMs} before it was accepted. */
    public void addConnection(long waitedMs) {
        connectionCount++;
        long nowMs = forwarder.readTimeMs();
        waits.addInterval(nowMs - waitedMs, nowMs);
        recordProgress();
    }

    public void removeConnection() {
        connectionCount--;
    }

    /** The agent owes the device a reply, or does not read from it, until {@link #endWait}. */
    public void startWait() {
        waits.startWait(forwarder.readTimeMs());
    }

    public void endWait() {
        waits.endWait(forwarder.readTimeMs());
        confirmClientWait();
    }

    /** Follows one of several replies. */
    public void recordProgress() {
        waits.recordProgress(forwarder.readTimeMs());
        confirmClientWait();
    }

    /** Ends a wait that has turned out to be a silence. */
    void cancelWait() {
        waits.cancelWait();
        if (clientWait != null) {
            clientWait.cancel();
            clientWait = null;
        }
    }

    boolean isConnected() {
        return connectionCount > 0;
    }

    boolean isUnused() {
        return channelCount == 0 && connectionCount == 0 && !waits.isWaiting() && clientWait == null;
    }

    void recordPublication(long nowMs) {
        if (!waits.recordPublication(nowMs)) {
            isClientWaitStale = true;
        } else if (waits.isWaiting()) {
            confirmClientWait();
        }
    }

    void markDelayedChannel() {
        hasDelayedChannel = true;
    }

    /** Makes the client count the wait so far, which a message would discard. The next tick starts another. */
    void confirmClientWait() {
        if (clientWait != null) {
            clientWait.end();
            clientWait = null;
        }
    }

    /** Follows the ticks of the channels, in an agent without a spool. */
    void updateClientWait(long nowMs) {
        boolean isOverdue = nowMs - waits.findUnblockedUntilMs(nowMs) >= MIN_REPORTED_WAIT_MS;
        Sender sender = waits.isWaiting() || hasDelayedChannel ? forwarder.senders.findSender(name) : null;
        if (sender != clientWaitSender || (isClientWaitStale && isOverdue)) {
            confirmClientWait();
        }
        if (sender != null && clientWait == null && (isOverdue || hasDelayedChannel)) {
            clientWait = sender.startDeviceWait();
            clientWaitSender = sender;
            isClientWaitStale = false;
        }
        hasDelayedChannel = false;
    }
}
