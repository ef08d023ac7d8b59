package io.postrider.core.shard.group;

import io.postrider.core.context.FairnessSettings;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.mailbox.Group;
import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.rpc.MessageRun;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * The groups of a lane that have a backlog. They get the time that other groups leave, and share it equally by self-clocked fair
 * queueing: the next task is the one that would end first if all ran at once. A lane whose batches fit their time has no estimates,
 * and so never uses this queue. See journal/design/fair-queue.md.
 */
public final class FairQueue {
    /** The time after which a worker cuts a task short. */
    static final int TIME_SLICE_MS = 16;

    private final FairnessSettings settings;
    private final RunCosts costs = new RunCosts();
    private final PriorityQueue<Entry> entriesByEndTime =
            new PriorityQueue<>(Comparator.comparingLong(Entry::virtualEndNs).thenComparingLong(Entry::sequence));
    private final SequencedSet<Entry> entriesByAge = new LinkedHashSet<>();
    private final Long2IntOpenHashMap entryCountsByMailboxId = new Long2IntOpenHashMap();

    /** The worker's time that each group with a lasting backlog has had. */
    private long virtualTimeNs;

    private long nextSequence;
    private long admittedMessageCount;

    record Entry(Group group, long costNs, long virtualEndNs, long sequence, long admittedMessageCount) {}

    FairQueue(FairnessSettings settings) {
        this.settings = settings;
    }

    /** Returns false if the sender of {@code runs} must wait. Otherwise counts the messages that add to a backlog. */
    public boolean tryAdmitRuns(Slice runs) {
        if (isEmpty()) {
            return true;
        }
        long messageCount = 0;
        byte[] array = runs.array();
        int end = runs.offset() + runs.length();
        for (int position = runs.offset(); position < end; position = MessageRun.findEnd(array, position)) {
            if (entryCountsByMailboxId.containsKey(LittleEndian.getLong(array, position + MessageRun.MAILBOX_ID))) {
                messageCount += LittleEndian.getInt(array, position + MessageRun.MESSAGE_COUNT);
            }
        }
        if (messageCount > 0 && isOverloaded()) {
            return false;
        }
        admittedMessageCount += messageCount;
        return true;
    }

    /** Returns whether too many messages for the queued groups have arrived while one of them waited. */
    public boolean isOverloaded() {
        return !isEmpty()
                && admittedMessageCount - entriesByAge.getFirst().admittedMessageCount() > settings.maxLagMessages();
    }

    boolean isEmpty() {
        return entriesByEndTime.isEmpty();
    }

    int getSize() {
        return entriesByEndTime.size();
    }

    /** {@code isOverfull} tells whether the worker had no time for some tasks. */
    void recordBatch(WorkBatch batch, List<Group> taskGroups, boolean isOverfull, long runCount) {
        long runTimeNs = TimeUnit.MILLISECONDS.toNanos(batch.runTimeMs);
        if (isEmpty() && !isOverfull) {
            costs.clear();
        } else if (!costs.isEmpty() || (batch.loads.isEmpty() && runTimeNs >= runCount * settings.minRunNs())) {
            // After a failover, decoding briefcases makes the first runs of any code slow.
            costs.recordBatch(batch, taskGroups);
        }
    }

    /** Returns false unless {@code group} has a backlog, which one event never is. */
    boolean tryAddGroup(Group group) {
        Inbox events = costs.isEmpty() ? null : group.findEvents();
        long eventCount = events == null ? 0 : events.getPredictedOffset() - group.executedOffset;
        if (eventCount <= 1) {
            return false;
        }
        long costNs = Math.min(eventCount * costs.estimateRunNs(group), TimeUnit.MILLISECONDS.toNanos(TIME_SLICE_MS));
        if (costNs < settings.minBacklogNs()) {
            return false;
        }
        Entry entry = new Entry(group, costNs, virtualTimeNs + costNs, nextSequence++, admittedMessageCount);
        entriesByEndTime.add(entry);
        entriesByAge.add(entry);
        entryCountsByMailboxId.addTo(group.mailbox.id, 1);
        return true;
    }

    /** The queue must not be empty. */
    Entry removeFirst() {
        Entry entry = entriesByEndTime.remove();
        entriesByAge.remove(entry);
        if (entryCountsByMailboxId.addTo(entry.group().mailbox.id, -1) == 1) {
            entryCountsByMailboxId.remove(entry.group().mailbox.id);
        }
        virtualTimeNs = entry.virtualEndNs();
        return entry;
    }
}
