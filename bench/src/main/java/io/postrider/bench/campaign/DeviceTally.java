package io.postrider.bench.campaign;

/**
 * What one device sent from one site.
 *
 * @param late whether the generator was so far behind that the device may have seemed silent
 * @param silenceAlarmCount for slot 0, the rig's alarms that reached the subscriber of its home site; otherwise 0
 */
public record DeviceTally(
        int mailboxIndex,
        int slot,
        long messageCount,
        int alarmCount,
        int violationCount,
        int digest,
        boolean late,
        int silenceAlarmCount) {}
