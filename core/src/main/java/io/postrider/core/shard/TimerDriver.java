package io.postrider.core.shard;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Timer;
import io.postrider.core.state.Command;
import io.postrider.protocol.runtime.Cancellable;
import java.util.Comparator;
import java.util.TreeSet;

/** Proposes the expiration of timers that are due. A timer that a handler keeps postponing causes no work here. */
final class TimerDriver {
    // The wall clock can jump, so it is read again at least this often.
    private static final long MAX_SLEEP_MS = 1000;
    private static final int MAX_GROUPS_PER_WAKE = 2048;

    private final Leadership leadership;
    private final TreeSet<Group> groupsByWakeTime =
            new TreeSet<>(Comparator.<Group>comparingLong(group -> group.timerWakeMs)
                    .thenComparingLong(group -> group.mailbox.id)
                    .thenComparingInt(group -> group.id));
    private Cancellable wake = Cancellable.NONE;
    private long wakeMs = Long.MAX_VALUE;

    TimerDriver(Leadership leadership) {
        this.leadership = leadership;
    }

    void scheduleTimers(Group group) {
        group.getTimers().forEach(timer -> scheduleTimer(group, timer));
    }

    void scheduleTimer(Group group, Timer timer) {
        if (!timer.queued() && timer.dueMs() < group.timerWakeMs) {
            removeGroup(group);
            group.timerWakeMs = timer.dueMs();
            groupsByWakeTime.add(group);
            scheduleWake(timer.dueMs());
        }
    }

    void removeGroup(Group group) {
        if (group.timerWakeMs != Long.MAX_VALUE) {
            groupsByWakeTime.remove(group);
            group.timerWakeMs = Long.MAX_VALUE;
        }
    }

    private void scheduleWake(long dueMs) {
        if (dueMs < wakeMs) {
            wake.cancel();
            wakeMs = dueMs;
            wake = leadership.schedule(
                    Math.clamp(dueMs - leadership.context.loop().getWallClockMs(), 1, MAX_SLEEP_MS),
                    this::expireDueTimers);
        }
    }

    private void expireDueTimers() {
        long nowMs = leadership.context.loop().getWallClockMs();
        for (int count = 0;
                count < MAX_GROUPS_PER_WAKE
                        && !groupsByWakeTime.isEmpty()
                        && groupsByWakeTime.first().timerWakeMs <= nowMs;
                count++) {
            Group group = groupsByWakeTime.first();
            removeGroup(group);
            for (Timer timer : group.getPendingTimers()) {
                if (timer.dueMs() > nowMs) {
                    scheduleTimer(group, timer);
                    break;
                }
                leadership.propose(
                        new Command.ExpireTimer(group.mailbox.id, group.id, timer.name(), timer.generation()));
            }
        }
        wakeMs = Long.MAX_VALUE;
        if (!groupsByWakeTime.isEmpty()) {
            scheduleWake(groupsByWakeTime.first().timerWakeMs);
        }
    }
}
