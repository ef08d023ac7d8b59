package io.postrider.bench.campaign;

import io.postrider.bench.load.RunClock;

/**
 * What a campaign has in addition to the load of the tag {@code baseline}.
 *
 * @param fullDigest whether digests cover every byte of a message
 * @param watchdogMs the silence after which a rig raises an alarm, or 0 for no timers and no silent devices
 * @param relocation whether devices change sites and mailboxes follow them, instead of moving at random
 * @param runSeconds the length of the only phase, over which relocations and silences are planned
 * @param hotCount the number of mailboxes, from index 0, that each get {@code hotShare} of the traffic from {@code hotSenderCount} devices
 * @param retentionSeconds the time for which the rigs keep their history, or 0 for no retention
 * @param hasHandOvers whether a device with heartbeats declares each of its relocations when it leaves
 */
public record LabSettings(
        boolean fullDigest,
        int watchdogMs,
        boolean relocation,
        int runSeconds,
        int hotCount,
        double hotShare,
        int hotSenderCount,
        int retentionSeconds,
        boolean hasHandOvers) {
    public static final LabSettings NONE = new LabSettings(false, 0, false, 0, 0, 0, 0, 0, false);
    public static final LabSettings FULL_DIGEST_ONLY = new LabSettings(true, 0, false, 0, 0, 0, 0, 0, false);

    private static final int HEARTBEATS_PER_TIMEOUT = 8;

    public boolean hasRetention() {
        return retentionSeconds > 0;
    }

    /** Returns whether messages expire during the run, so that no replay can judge all of it. */
    public boolean hasExpiry() {
        return hasRetention() && retentionSeconds < runSeconds;
    }

    long getHeartbeatMicros() {
        return watchdogMs * RunClock.MILLISECOND / HEARTBEATS_PER_TIMEOUT;
    }
}
