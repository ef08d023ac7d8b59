package io.postrider.client;

import io.postrider.routing.sending.ClientClock;
import org.jspecify.annotations.Nullable;

/** A wait of a gateway's device for the cluster, from {@link Sender#startDeviceWait}. Any thread may end it. */
public final class DeviceWait {
    private final HandoffQueue queue;

    /** Only the loop uses it. */
    private ClientClock.@Nullable Wait wait;

    DeviceWait(HandoffQueue queue) {
        this.queue = queue;
    }

    void setWait(ClientClock.Wait started) {
        wait = started;
    }

    /** Counts the time since the start, or since the sender's last message if that is later, as blocked. A repeat does nothing. */
    public void end() {
        endWait(true);
    }

    /** Ends the wait without counting it. */
    public void cancel() {
        endWait(false);
    }

    private void endWait(boolean isConfirmed) {
        queue.runBeforeLaterMessages(() -> {
            if (wait != null) {
                if (isConfirmed) {
                    wait.confirm();
                }
                wait.end();
                wait = null;
            }
        });
    }
}
