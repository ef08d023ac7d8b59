package io.postrider.bench.mailbox;

import io.postrider.bench.load.Activity;

/** One sender of a mailbox at one simulated site. A device that changes sites continues in a new {@code slot}. */
public record DeviceSpec(int slot, int siteIndex, Activity activity) {
    public String getSenderName() {
        return "site-" + siteIndex + "-slot-" + slot;
    }
}
