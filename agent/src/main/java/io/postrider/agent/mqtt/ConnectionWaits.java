package io.postrider.agent.mqtt;

import io.postrider.agent.forward.Device;
import org.jspecify.annotations.Nullable;

/** Tells a {@link Device} when one of its connections waits for the agent. A reply is owed also after the connection has closed. */
final class ConnectionWaits {
    private @Nullable Device device;
    private int replyCount;
    private int subscribeCount;
    private boolean isPaused;
    private boolean isWaiting;
    private boolean isClosed;

    /** A client that has not been accepted must not stop the timers of the name that it claims. */
    void attachDevice(Device accepted, long waitedMs) {
        device = accepted;
        accepted.addConnection(waitedMs);
        updateWait(false);
    }

    void addReply() {
        replyCount++;
        updateWait(false);
    }

    void removeReplies(int count) {
        replyCount -= count;
        updateWait(count > 0);
    }

    void addSubscribe() {
        subscribeCount++;
        updateWait(false);
    }

    void removeSubscribe() {
        subscribeCount = Math.max(0, subscribeCount - 1);
        updateWait(false);
    }

    /** A device that publishes does not wait for its SUBACK, which may take as long as another mailbox's outage. */
    void recordPublication() {
        if (subscribeCount > 0) {
            subscribeCount = 0;
            updateWait(false);
        }
    }

    /** Records whether the agent has stopped reading, which delays even the publications without a reply. */
    void setPaused(boolean newIsPaused) {
        if (isPaused != newIsPaused && !isClosed) {
            isPaused = newIsPaused;
            updateWait(!isPaused);
        }
    }

    void recordClose() {
        isClosed = true;
        isPaused = false;
        subscribeCount = 0;
        updateWait(false);
        if (device != null) {
            device.removeConnection();
        }
    }

    private void updateWait(boolean hasProgressed) {
        if (device == null) {
            return;
        }
        boolean wasWaiting = isWaiting;
        isWaiting = replyCount > 0 || subscribeCount > 0 || isPaused;
        if (isWaiting && !wasWaiting) {
            device.startWait();
        } else if (wasWaiting && !isWaiting) {
            device.endWait();
        } else if (hasProgressed) {
            device.recordProgress();
        }
    }
}
