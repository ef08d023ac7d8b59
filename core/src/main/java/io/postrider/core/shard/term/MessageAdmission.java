package io.postrider.core.shard.term;

import io.postrider.core.heap.HeapBudget;
import io.postrider.core.heap.HeapLevel;
import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.HeapAccount;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.MailboxSizes;
import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.core.shard.timer.apply.StageApplier;
import io.postrider.core.shard.timer.state.HandOver;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Admits the events of a mailbox against the heap, which holds a reference to each, the staged messages, and the timers that they set. */
public final class MessageAdmission {
    private static final int CHECK_INTERVAL_MS = 1000;
    /** Exceeds the retry delay of a refused sender. */
    private static final int REFUSAL_EXPIRY_MS = 5000;
    /** A full backlog takes this many ticks after its last message, so that a watchdog still expires. */
    private static final int MAX_TRAILING_TICK_COUNT = 16;
    /** An input that is this far behind is absent, and not merely slower than the others. */
    private static final int MAX_SORTING_DELAY_MS = 1000;
    /** More than this in the log's queue is a commit, which has been charged. */
    private static final long MAX_PENDING_MESSAGE_BYTES = 4 << 20;

    private final Leadership leadership;
    private final HeapAdmission heap;
    private final HeapBudget budget;
    private final DeferredTask check;
    private final Map<Mailbox, TimerRefusal> timerRefusals = new LinkedHashMap<>();
    private final Map<Mailbox, StageRefusal> stageRefusals = new LinkedHashMap<>();
    /** For those mailboxes, the name of the input that held the last frontier. */
    private final Map<Mailbox, String> slowestSenders = new LinkedHashMap<>();

    private final Long2LongMap abandonedTimesMs = new Long2LongOpenHashMap();

    /** The size and the time at which the timers of a mailbox made it refuse messages. */
    private record TimerRefusal(long byteCount, long startMs) {}

    /** {@code startMs} is the first refusal since the mailbox's release limit became {@code releaseLimitMs}. */
    private record StageRefusal(long releaseLimitMs, long startMs, long lastMs) {}

    MessageAdmission(Leadership leadership) {
        this.leadership = leadership;
        heap = leadership.heap;
        budget = leadership.growth.budget;
        check = new DeferredTask(leadership, CHECK_INTERVAL_MS, this::removeEndedRefusals);
    }

    /** Returns whether {@link #admitMessages} would admit {@code byteCount} bytes for any mailbox. */
    public boolean isUnrestricted(int byteCount, boolean isFromOutbox) {
        return timerRefusals.isEmpty()
                && leadership.state.store.getRecordCount() <= budget.getMaxBacklogCount(isFromOutbox)
                && heap.isUnrestricted(byteCount + getPendingMessageBytes());
    }

    /** Returns false if the leader must refuse messages of {@code byteCount} bytes on a channel of {@code mailbox}, which follow {@code batchBytes} of their batch. */
    public boolean admitMessages(
            Mailbox mailbox, int channelId, long byteCount, long batchBytes, boolean isFromOutbox) {
        if (isBacklogFull(mailbox, isFromOutbox) || (!timerRefusals.isEmpty() && timerRefusals.containsKey(mailbox))) {
            return false;
        }
        if (!mailbox.isMerging() || hasStageSpace(mailbox, channelId, byteCount, batchBytes)) {
            return true;
        }
        recordStageRefusal(mailbox);
        return false;
    }

    /** Returns false if a tick, or another event that is no message, must wait until the backlog has drained. */
    public boolean hasSpaceForTick(Mailbox mailbox) {
        Inbox inbox = mailbox.inbox;
        return inbox.getNextOffset() - Math.max(inbox.getFirstOffset(), mailbox.messageEndOffset)
                        < MAX_TRAILING_TICK_COUNT
                || !(isBacklogFull(mailbox, false)
                        || inbox.getByteCount()
                                >= leadership.context.getLimits().maxBacklogBytes());
    }

    /**
     * Returns the event time before which an input counts as lost, or {@link Long#MIN_VALUE}. It is the end of the last stage that
     * refused messages for {@code stallTimeoutMs} and released none meanwhile.
     */
    public long getAbandonedTimeMs(Mailbox mailbox) {
        return abandonedTimesMs.isEmpty() ? Long.MIN_VALUE : abandonedTimesMs.getOrDefault(mailbox.id, Long.MIN_VALUE);
    }

    /** {@code handOver} is null unless it is slower than {@code channel}. */
    public void recordSlowestInput(Mailbox mailbox, @Nullable Channel channel, @Nullable HandOver handOver) {
        if (!stageRefusals.isEmpty() && stageRefusals.containsKey(mailbox)) {
            slowestSenders.put(
                    mailbox,
                    handOver != null
                            ? handOver.successor()
                            : channel == null ? "" : channel.sender.identity().name());
        }
    }

    /** Returns the mailboxes that refuse messages for a reason other than their backlog. */
    public Stream<Mailbox> listRefusingMailboxes() {
        return Stream.concat(timerRefusals.keySet().stream(), stageRefusals.keySet().stream())
                .distinct();
    }

    public String describeRefusal(Mailbox mailbox) {
        return timerRefusals.containsKey(mailbox)
                ? "its timers grow, so it refuses messages: "
                        + heap.describeShortage(HeapLevel.MESSAGES, mailbox.chargedHeapBytes, 0)
                : "its messages wait for an input that is behind, so it refuses more: "
                        + heap.describeShortage(
                                getStageLevel(mailbox, mailbox.getStagedBytes()), mailbox.getStagedBytes(), 0);
    }

    void removeMailbox(Mailbox mailbox) {
        if (!abandonedTimesMs.isEmpty()) {
            abandonedTimesMs.remove(mailbox.id);
        }
    }

    /** Messages stop before the handlers do, so that the timers can still expire. */
    void recordTimerGrowth(Mailbox mailbox, long growthBytes) {
        if (!heap.isWithinShare(HeapLevel.MESSAGES, mailbox.chargedHeapBytes + growthBytes, growthBytes)) {
            timerRefusals.putIfAbsent(mailbox, new TimerRefusal(mailbox.chargedHeapBytes, leadership.getMonotonicMs()));
            check.request();
        }
    }

    /** The quota of the backlogs follows this node's heap alone, so a large shard also asks for its share of the followers' heaps. */
    private boolean isBacklogFull(Mailbox mailbox, boolean isFromOutbox) {
        long eventCount = mailbox.inbox.getEventCount();
        return eventCount > HeapBudget.MIN_BACKLOG_COUNT
                && (eventCount > budget.getMaxBacklogCount(isFromOutbox)
                        || (HeapBudget.EVENT_BYTES * leadership.state.store.getRecordCount() > budget.getMinQueueBytes()
                                && !heap.isWithinShare(HeapLevel.ESSENTIAL, HeapBudget.EVENT_BYTES * eventCount, 0)));
    }

    /** Any of the proposals that have not applied may be staged too. */
    private boolean hasStageSpace(Mailbox mailbox, int channelId, long byteCount, long batchBytes) {
        long growthBytes = byteCount + getPendingMessageBytes() + batchBytes;
        boolean mayStage = mailbox.stage != null
                || mailbox.getExpectedLimitMs() < getPresentMs(mailbox)
                || byteCount > budget.getMinQueueBytes();
        Channel channel = mayStage ? mailbox.channels.findById(channelId) : null;
        if (channel == null) {
            return true;
        }
        long totalBytes = mailbox.getStagedBytes() + byteCount;
        // The awaited input releases the stage, which therefore does not count.
        return heap.isWithinShare(getStageLevel(mailbox, totalBytes), totalBytes, growthBytes)
                || (channel.sender.identity().name().equals(slowestSenders.get(mailbox))
                        && !StageApplier.hasStagedEvent(mailbox, channel)
                        && heap.isWithinShare(HeapLevel.ESSENTIAL, byteCount, growthBytes));
    }

    private long getPendingMessageBytes() {
        return Math.min(leadership.getPendingBytes(), MAX_PENDING_MESSAGE_BYTES);
    }

    /** Only the long waits of the larger stages are avoidable. A node that other state fills must still sort some messages. */
    private HeapLevel getStageLevel(Mailbox mailbox, long stagedBytes) {
        if (getPresentMs(mailbox) - mailbox.getExpectedLimitMs() < MAX_SORTING_DELAY_MS) {
            return HeapLevel.ESSENTIAL;
        }
        HeapAccount account = leadership.state.heap;
        return account.getStagedBytes() < budget.getMinQueueBytes()
                        || 2 * stagedBytes * account.getStageCount() < account.getStagedBytes()
                ? HeapLevel.GROWTH
                : HeapLevel.AVOIDABLE;
    }

    private void recordStageRefusal(Mailbox mailbox) {
        long nowMs = leadership.getMonotonicMs();
        StageRefusal previous = stageRefusals.get(mailbox);
        long startMs =
                previous != null && previous.releaseLimitMs() == mailbox.releaseLimitMs ? previous.startMs() : nowMs;
        stageRefusals.put(mailbox, new StageRefusal(mailbox.releaseLimitMs, startMs, nowMs));
        check.request();
        if (isOverdue(startMs)) {
            abandonedTimesMs.put(
                    mailbox.id, mailbox.stage == null ? getPresentMs(mailbox) : mailbox.stage.getMaxTimeMs());
        }
    }

    private long getPresentMs(Mailbox mailbox) {
        return leadership.clock.getNowMs() + mailbox.clockOffsetMs;
    }

    /** Returns whether the mailbox has long refused messages, and consists mostly of timers, which in turn wait for those messages. */
    public boolean isTimerRefusalOverdue(Mailbox mailbox) {
        TimerRefusal refusal = timerRefusals.isEmpty() ? null : timerRefusals.get(mailbox);
        if (refusal == null || !isOverdue(refusal.startMs())) {
            return false;
        }
        long timerCount = Arrays.stream(mailbox.groups)
                .mapToLong(Group::getLiveTimerCount)
                .sum();
        return 2 * timerCount * MailboxSizes.TIMER_BYTES > mailbox.chargedHeapBytes;
    }

    private boolean isOverdue(long startMs) {
        return leadership.getMonotonicMs() - startMs
                >= leadership.context.settings().time().stallTimeoutMs();
    }

    private void removeEndedRefusals() {
        timerRefusals.entrySet().removeIf(entry -> {
            long byteCount = entry.getKey().chargedHeapBytes;
            return byteCount < entry.getValue().byteCount() || heap.isWithinShare(HeapLevel.MESSAGES, byteCount, 0);
        });
        stageRefusals.values().removeIf(refusal -> leadership.getMonotonicMs() - refusal.lastMs() > REFUSAL_EXPIRY_MS);
        slowestSenders.keySet().retainAll(stageRefusals.keySet());
        if (!timerRefusals.isEmpty() || !stageRefusals.isEmpty()) {
            check.request();
        }
    }
}
