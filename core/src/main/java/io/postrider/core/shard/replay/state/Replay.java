package io.postrider.core.shard.replay.state;

import io.postrider.core.heap.HeapBudget;
import io.postrider.core.heap.HeapLevel;
import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.protocol.codec.Field;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.history.HistoryGap;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.RecordedEffect;
import io.postrider.protocol.model.RecordedEffects;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a group that starts in its mailbox's history, or that is a shadow. See journal/design/replay.md.
 *
 * <p>The cursor of such a group can lie before the inbox. The leader then gives it its events in a {@link ReplayWindow}.
 */
public final class Replay {
    /** Further gaps are joined with the last one. */
    public static final int MAX_GAP_COUNT = 16;

    private static final int OBJECT_BYTES = 320;
    private static final int GAP_BYTES = 64;
    private static final long MAX_SHARD_EFFECT_BYTES = 32L << 20;
    private static final int HEAP_DIVISOR = 64;
    private static final long MIN_EFFECT_BYTES = 1 << 10;
    private static final long MAX_EFFECT_BYTES = 256 << 10;
    private static final int MAX_SHARD_DUE_BYTES = 8 << 20;

    private static final int MIN_DUE_BYTES = 1 << 10;

    public final ReplayOptions options;

    /** The first replayed event. */
    public long firstOffset;

    /** The runs of earlier events are replayed. A replacement stops here until it takes over. */
    public long liveOffset;

    /** The expirations before the first message from {@link #liveOffset} are replayed if they are due before this time. */
    public long liveTimeMs;

    /** The offset after that message, or 0 if it has not been recorded. */
    public long liveMessageEndOffset;

    /** The id of the group that this one will replace, or 0. */
    public int predecessorId;

    /** Whether it has replaced a group, which has had the events before {@link #liveOffset}. */
    public boolean hasTakenOver;

    /** The replaced groups whose replayed dead letters it must run from {@link #liveOffset} on. */
    public List<Integer> inheritedGroupIds = List.of();

    /** Whether the cursor has yet to reach the time of the {@link #options}. Nothing runs until then. */
    public boolean isSeeking;

    /** Whether the inbox keeps its events for the group, which is about to reach it. */
    public boolean holdsInbox;

    public boolean hasCaughtUp;
    public List<HistoryGap> skippedGaps = List.of();

    /** The gap at which the group is suspended. */
    public @Nullable HistoryGap blockingGap;

    /** The event at the cursor, if a run has failed there. Replicas decide on it what follows. It may {@linkplain #limitDueRecord lack its body}. */
    public byte @Nullable [] dueRecord;

    /** The offset of {@link #dueRecord}. */
    public long dueOffset;

    // Only the leader has these.
    public @Nullable ReplayWindow window;
    public @Nullable HistoryGap unreachableGap;

    private final ArrayDeque<RecordedEffect> effects = new ArrayDeque<>(0);
    private long effectBytes;
    private long droppedEffectCount;

    /** The components are the replicated fields. */
    public record Image(
            ReplayOptions options,
            long firstOffset,
            long liveOffset,
            long liveTimeMs,
            int predecessorId,
            boolean isSeeking,
            boolean holdsInbox,
            boolean hasCaughtUp,
            List<HistoryGap> skippedGaps,
            @Nullable HistoryGap blockingGap,
            byte @Nullable [] dueRecord,
            long dueOffset,
            RecordedEffects effects,
            @Field(13) long liveMessageEndOffset,
            @Field(14) boolean hasTakenOver,
            @Field(15) List<Integer> inheritedGroupIds) {}

    public Replay(ReplayOptions options) {
        this.options = options;
    }

    public Replay(Image image) {
        options = image.options;
        firstOffset = image.firstOffset;
        liveOffset = image.liveOffset;
        liveTimeMs = image.liveTimeMs;
        predecessorId = image.predecessorId;
        isSeeking = image.isSeeking;
        holdsInbox = image.holdsInbox;
        hasCaughtUp = image.hasCaughtUp;
        skippedGaps = image.skippedGaps;
        blockingGap = image.blockingGap;
        dueRecord = image.dueRecord;
        dueOffset = image.dueOffset;
        liveMessageEndOffset = image.liveMessageEndOffset;
        hasTakenOver = image.hasTakenOver;
        inheritedGroupIds = image.inheritedGroupIds;
        recordEffects(image.effects, Long.MAX_VALUE);
    }

    public Image toImage() {
        return new Image(
                options,
                firstOffset,
                liveOffset,
                liveTimeMs,
                predecessorId,
                isSeeking,
                holdsInbox,
                hasCaughtUp,
                skippedGaps,
                blockingGap,
                dueRecord,
                dueOffset,
                listEffects(),
                liveMessageEndOffset,
                hasTakenOver,
                inheritedGroupIds);
    }

    /** Returns the size of the effects that the group may keep in a shard with {@code mailboxCount} mailboxes. They do not grow in a full heap. */
    public long computeEffectLimitBytes(HeapBudget budget, int mailboxCount) {
        long shardBytes = Math.min(MAX_SHARD_EFFECT_BYTES, budget.getUsage().maxBytes() / HEAP_DIVISOR);
        return budget.getFreeBytes(HeapLevel.CREATION) < 0
                ? effectBytes
                : Math.clamp(shardBytes / mailboxCount, MIN_EFFECT_BYTES, MAX_EFFECT_BYTES);
    }

    /** Drops the body of a record above its mailbox's share, because faulty code can fail at a large message in each of {@code mailboxCount} mailboxes. */
    public static byte[] limitDueRecord(byte[] record, int mailboxCount) {
        return record.length <= Math.max(MIN_DUE_BYTES, MAX_SHARD_DUE_BYTES / mailboxCount)
                ? record
                : Arrays.copyOf(
                        record,
                        EventRecord.getSenderPosition(record, 0)
                                + (LittleEndian.getInt(record, EventRecord.KIND) >>> 16));
    }

    /** Returns whether the group runs beside those that serve the mailbox, which must not wait for it. */
    public boolean isTrial() {
        return options.isShadow() || predecessorId != 0;
    }

    /**
     * Returns the time before which the expirations that precede the event at {@code offset} are replayed. Arrivals and postponements run
     * no timer, so only a live message ends that period. The timers that it sets are live, however old it is.
     */
    public long findReplayEndMs(Inbox inbox, long offset) {
        if (offset <= liveOffset) {
            return offset < liveOffset ? Long.MAX_VALUE : liveTimeMs;
        }
        return hasCaughtUp || offset > findLiveMessage(inbox) ? Long.MIN_VALUE : liveTimeMs;
    }

    /** Returns the offset of the first message from {@link #liveOffset}, or without one the next offset of {@code inbox}. */
    public long findLiveMessage(Inbox inbox) {
        return liveMessageEndOffset != 0
                ? liveMessageEndOffset - 1
                : inbox.findMessage(Math.max(liveOffset, inbox.getFirstOffset()));
    }

    /** Returns whether another group has had the event at {@code offset}, or will, and delivers its effects. */
    public boolean isRunByPredecessor(long offset) {
        return predecessorId != 0 || (hasTakenOver && offset < liveOffset);
    }

    /** Returns whether the effects of a run are recorded instead of delivered. */
    public boolean recordsEffects(boolean isReplayed) {
        return isTrial() || (isReplayed && !options.deliversEffects());
    }

    public void recordEffects(RecordedEffects added, long maxBytes) {
        effects.addAll(added.effects());
        effectBytes += added.getByteCount();
        droppedEffectCount += added.droppedCount();
        for (; effectBytes > maxBytes; droppedEffectCount++) {
            effectBytes -= effects.removeFirst().getByteCount();
        }
    }

    public RecordedEffects listEffects() {
        return new RecordedEffects(List.copyOf(effects), droppedEffectCount);
    }

    public void addSkippedGap(HistoryGap gap) {
        List<HistoryGap> gaps = new ArrayList<>(skippedGaps);
        HistoryGap last = gaps.isEmpty() ? null : gaps.getLast();
        if (last != null
                && (gaps.size() == MAX_GAP_COUNT
                        || (last.reason() == gap.reason()
                                && last.offsets().beforeOffset()
                                        == gap.offsets().fromOffset()))) {
            gaps.set(
                    gaps.size() - 1,
                    new HistoryGap(
                            new OffsetRange(
                                    last.offsets().fromOffset(), gap.offsets().beforeOffset()),
                            gap.reason()));
        } else {
            gaps.add(gap);
        }
        skippedGaps = List.copyOf(gaps);
    }

    public long getHeapBytes() {
        return OBJECT_BYTES
                + effectBytes
                + (long) GAP_BYTES * skippedGaps.size()
                + (dueRecord == null ? 0 : dueRecord.length);
    }
}
