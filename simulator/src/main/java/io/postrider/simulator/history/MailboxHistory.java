package io.postrider.simulator.history;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxLocation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Everything that was committed for one mailbox id. */
public final class MailboxHistory {
    public final long id;
    public final String name;

    /** The event time of its last tick, and the greatest tolerance that it has had. */
    public long lastTickMs;

    public int maxToleranceMs;

    /** By the name of each successor of a hand-over, a time from which the mailbox has awaited it. */
    public final Map<String, Long> handOverTimesMs = new HashMap<>();

    /** The offset of the last event that has postponed timers, or -1. */
    public long lastPostponementOffset = -1;

    /** The events by offset, including those that the mailbox has released. */
    public final List<AcceptedEvent> events = new ArrayList<>();

    public final RetentionModel retention = new RetentionModel();
    public final Map<Integer, GroupHistory> groups = new TreeMap<>();

    /** One location for each epoch. */
    public final List<MailboxLocation> locations = new ArrayList<>();

    /** The offset at which each subscription name first started. */
    public final Map<String, Long> subscriptionStarts = new HashMap<>();

    /** The committed state on the shard that owns the mailbox or owned it last. */
    public Mailbox state;

    public int shardId;
    public Phase phase = Phase.SERVED;

    /** Whether somebody has found the mailbox by name, after which the directory must list it. */
    public boolean confirmed;

    /** Whether a deletion was forced, which may discard messages and effects. */
    public boolean deletedByForce;

    long lastDeadLetterId;
    long lastLogId;

    /** The group whose run is being applied. It can share its name with another one. */
    int currentGroupId;

    /** Where a mailbox is in its life. */
    public enum Phase {
        SERVED,
        DEPARTED,
        DELETED
    }

    /** An event of the kind {@code MESSAGE} has either {@code message} or {@code replay}, and any other has neither. */
    public record AcceptedEvent(
            Handler kind,
            @Nullable SentMessage message,
            @Nullable Replay replay) {}

    /** A dead letter's message that only one group gets. */
    public record Replay(int groupId, SentMessage message) {}

    MailboxHistory(Mailbox state, int shardId) {
        this.state = state;
        this.shardId = shardId;
        id = state.id;
        name = state.name;
    }

    /** Returns the group that is attached under {@code groupName} now. */
    public GroupHistory getGroup(String groupName) {
        return groups.values().stream()
                .filter(group -> !group.removed && group.name.equals(groupName))
                .min(Comparator.comparing(group -> group.state.id != currentGroupId))
                .orElseThrow();
    }

    public boolean isDeletionStarted() {
        return phase == Phase.DELETED || state.deleting;
    }

    /** Converts an offset that a handler or subscriber has seen to an index of {@link #events}. */
    public long toInboxOffset(long readerOffset) {
        return state.readerOffsets.toInboxOffset(readerOffset);
    }

    @Override
    public String toString() {
        return "mailbox " + name + " (id " + id + ")";
    }
}
