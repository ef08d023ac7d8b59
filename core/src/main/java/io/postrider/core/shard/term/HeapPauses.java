package io.postrider.core.shard.term;

import io.postrider.core.heap.HeapLevel;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.MailboxSizes;
import io.postrider.protocol.model.BriefcaseChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Pauses the groups of a shard whose results do not fit in the heap, and resumes them once they do. No attempt counts as failed. */
public final class HeapPauses {
    private static final int CHECK_INTERVAL_MS = 1000;

    /** Far from the limits, the commit window bounds the uncharged growth of smaller commits. */
    private static final int MAX_UNCHARGED_COMMIT_BYTES = 8 << 10;

    private final Leadership leadership;
    private final HeapAdmission heap;
    private final DeferredTask check;
    private final Map<Group, Pause> pauses = new LinkedHashMap<>();

    private final Map<Mailbox, Refusal> refusingMailboxes = new LinkedHashMap<>();

    /** The size and the time at which a mailbox began to refuse messages. */
    private record Refusal(long byteCount, long startMs) {}

    /** The growth is unknown after a {@code failure}. */
    private record Pause(long growthBytes, @Nullable String failure) {}

    HeapPauses(Leadership leadership) {
        this.leadership = leadership;
        heap = leadership.heap;
        check = new DeferredTask(leadership, CHECK_INTERVAL_MS, this::resumeGroups);
    }

    /** Returns false if the group is paused, and its runs must be rolled back. */
    public boolean admitBriefcase(Group group, BriefcaseChange change) {
        boolean isSmall =
                change instanceof BriefcaseChange.Whole whole && whole.value().length <= MAX_UNCHARGED_COMMIT_BYTES;
        return (isSmall && heap.isUnrestricted(0)) || admitGrowth(group, MailboxSizes.measureGrowth(group, change));
    }

    /** Like {@link #admitBriefcase}, for {@code addedCount} more timers. */
    public boolean admitTimers(Group group, int addedCount) {
        Mailbox mailbox = group.mailbox;
        long growthBytes = (long) MailboxSizes.TIMER_BYTES * addedCount;
        if (!heap.isWithinShare(HeapLevel.MESSAGES, mailbox.chargedHeapBytes + growthBytes, growthBytes)) {
            refusingMailboxes.putIfAbsent(mailbox, new Refusal(mailbox.chargedHeapBytes, leadership.getMonotonicMs()));
            check.request();
        }
        return admitGrowth(group, growthBytes);
    }

    /** Pauses a group whose run has failed while the heap had no space for a result, which may be the only cause. */
    public void postponeFailure(Group group, String message) {
        pauseGroup(group, new Pause(0, message));
    }

    public boolean hasRefusingMailbox() {
        return !refusingMailboxes.isEmpty();
    }

    public boolean refusesMessages(Mailbox mailbox) {
        return hasRefusingMailbox() && refusingMailboxes.containsKey(mailbox);
    }

    /** Returns whether the mailbox has long refused messages, and consists mostly of timers, which in turn wait for those messages. */
    public boolean isBlockedByTimers(Mailbox mailbox) {
        Refusal refusal = hasRefusingMailbox() ? refusingMailboxes.get(mailbox) : null;
        if (refusal == null
                || leadership.getMonotonicMs() - refusal.startMs()
                        < leadership.context.settings().time().stallTimeoutMs()) {
            return false;
        }
        long timerCount = Arrays.stream(mailbox.groups)
                .mapToLong(Group::getLiveTimerCount)
                .sum();
        return 2 * timerCount * MailboxSizes.TIMER_BYTES > mailbox.chargedHeapBytes;
    }

    public Set<Group> getPausedGroups() {
        return pauses.keySet();
    }

    public Set<Mailbox> getRefusingMailboxes() {
        return refusingMailboxes.keySet();
    }

    public String describePause(Group group) {
        Pause pause = pauses.getOrDefault(group, new Pause(0, null));
        return "group '" + group.getName() + "' is paused: "
                + (pause.failure() != null
                        ? pause.failure()
                        : heap.describeShortage(
                                HeapLevel.GROWTH,
                                group.mailbox.chargedHeapBytes + pause.growthBytes(),
                                pause.growthBytes()));
    }

    public String describeRefusal(Mailbox mailbox) {
        return "its timers grow, so it refuses messages: "
                + heap.describeShortage(HeapLevel.MESSAGES, mailbox.chargedHeapBytes, 0);
    }

    /** Call it when the group is removed, or continues from another state. */
    public void endPause(Group group) {
        if (group.awaitsHeapSpace) {
            group.awaitsHeapSpace = false;
            pauses.remove(group);
        }
    }

    private boolean admitGrowth(Group group, long byteCount) {
        boolean isAdmitted =
                heap.reserveGrowth(group.mailbox, group.mailbox.chargedHeapBytes + byteCount, byteCount) == null;
        if (!isAdmitted) {
            pauseGroup(group, new Pause(byteCount, null));
        }
        return isAdmitted;
    }

    private void pauseGroup(Group group, Pause pause) {
        group.awaitsHeapSpace = true;
        pauses.put(group, pause);
        check.request();
    }

    private void resumeGroups() {
        refusingMailboxes.entrySet().removeIf(entry -> {
            long byteCount = entry.getKey().chargedHeapBytes;
            return byteCount < entry.getValue().byteCount() || heap.isWithinShare(HeapLevel.MESSAGES, byteCount, 0);
        });
        List<Group> resumed = new ArrayList<>();
        long totalGrowthBytes = 0;
        for (Map.Entry<Group, Pause> entry : pauses.entrySet()) {
            long growthBytes = entry.getValue().growthBytes();
            long mailboxBytes = entry.getKey().mailbox.chargedHeapBytes + growthBytes;
            if (growthBytes == 0
                    || heap.isWithinShare(HeapLevel.GROWTH, mailboxBytes, totalGrowthBytes + growthBytes)) {
                totalGrowthBytes += growthBytes;
                resumed.add(entry.getKey());
            }
        }
        for (Group group : resumed) {
            endPause(group);
            leadership.state.listener.onMailboxChanged(group.mailbox);
        }
        if (!pauses.isEmpty() || hasRefusingMailbox()) {
            check.request();
        }
    }
}
