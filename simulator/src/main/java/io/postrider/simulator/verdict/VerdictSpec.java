package io.postrider.simulator.verdict;

import io.postrider.simulator.environment.Scheduler;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** The kinds of device and fault of one seed. Each seed has few, so that a failure points to its cause. */
public record VerdictSpec(Set<DeviceKind> deviceKinds, Set<FaultKind> faultKinds) {
    /** How a device delivers its heartbeats. */
    public enum DeviceKind {
        /** Never waits. */
        LIVE,
        /** Waits for each acknowledgement. */
        FLUSHING,
        /** Uploads at intervals, with supplied times. */
        BUFFERED,
        /** Closes its sender and exits. */
        CLOSING,
        /** Exits without closing. */
        CRASHING,
        /** Hands over, closes, and continues on another client. */
        RELOCATING
    }

    /** What happens to the cluster. */
    public enum FaultKind {
        MOVES,
        ATTACHMENTS,
        CLOCK_SKEW,
        SLOW_HANDLER,
        PAUSE,
        KILL,
        POWER_LOSS,
        MACHINE_PARTITION,
        CLIENT_PARTITION
    }

    static VerdictSpec drawSpec(Scheduler scheduler) {
        Set<DeviceKind> deviceKinds = drawSubset(scheduler, DeviceKind.class, 2);
        deviceKinds.add(DeviceKind.LIVE);
        return new VerdictSpec(deviceKinds, drawSubset(scheduler, FaultKind.class, 3));
    }

    private static <T extends Enum<T>> Set<T> drawSubset(Scheduler scheduler, Class<T> type, int maxCount) {
        Set<T> subset = EnumSet.noneOf(type);
        for (int remaining = scheduler.getRandom().nextInt(1, maxCount + 1); remaining > 0; remaining--) {
            subset.add(scheduler.drawElement(List.of(type.getEnumConstants())));
        }
        return subset;
    }
}
