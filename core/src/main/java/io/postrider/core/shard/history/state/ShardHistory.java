package io.postrider.core.shard.history.state;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.history.HistoryTrim;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.protocol.history.Retention;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a shard's archive, and the commands that change it.
 *
 * <p>Events stay with the shard that archived them. It keeps those of a mailbox that has left until the mailbox's owner sends a
 * {@link HistoryTrim}.
 */
public final class ShardHistory implements HistoryArchive.Owner {
    /** Exceeds what a history that a forced recovery has lost can have archived. */
    private static final long RECOVERY_POSITION_GAP = 1L << 44;

    private static final int MAX_IMAGE_ENTRIES = 4096;
    private static final int MAX_REUSED_BYTES = 256 << 10;

    public final FormerOwners formerOwners = new FormerOwners();

    private final int shardId;
    private final LongSupplier clockMs;
    private final Supplier<Collection<? extends HistorySource>> mailboxes;
    private final Long2ObjectLinkedOpenHashMap<Holding> holdings = new Long2ObjectLinkedOpenHashMap<>();

    /** By shard id and mailbox id, the first offsets that the shard has yet to learn. */
    private final TreeMap<Integer, Long2LongLinkedOpenHashMap> pendingTrims = new TreeMap<>();

    private long position;
    private HistoryArchive archive = HistoryArchive.NONE;
    private ByteWriter buffer = new ByteWriter();
    private @Nullable Runnable trimListener;

    /** The events that a mailbox has left behind. The offsets are those of readers, and other shards may have some of them. */
    public record Holding(long mailboxId, OffsetRange offsets, long byteCount) {}

    /** Trims for the shard {@code shardId}. */
    public record TrimBatch(int shardId, List<HistoryTrim> trims) {}

    /** A part of the state in a snapshot. */
    public record Image(
            long position,
            List<Holding> holdings,
            List<TrimBatch> pendingTrims,
            List<FormerOwners.Entry> formerOwners) {}

    public ShardHistory(int shardId, LongSupplier clockMs, Supplier<Collection<? extends HistorySource>> mailboxes) {
        this.shardId = shardId;
        this.clockMs = clockMs;
        this.mailboxes = mailboxes;
    }

    public HistoryArchive getArchive() {
        return archive;
    }

    /** Must follow the restore of a snapshot. */
    public void attachArchive(HistoryArchive newArchive) {
        archive = newArchive;
        archive.setOwner(this);
    }

    /** Starts, changes or, with a null {@code retention}, discards the history of {@code mailbox}, which has accepted nothing after {@code lastTimeMs}. */
    public void setRetention(HistorySource mailbox, @Nullable Retention retention, boolean isInitial, long lastTimeMs) {
        RetainedHistory history = mailbox.getHistory();
        if (retention == null) {
            discardHistory(mailbox);
        } else if (history == null) {
            mailbox.setHistory(new RetainedHistory(this, retention, isInitial, mailbox.getFirstOffset(), lastTimeMs));
        } else {
            history.setRetention(mailbox, retention);
        }
    }

    public void discardHistory(HistorySource mailbox) {
        RetainedHistory history = mailbox.getHistory();
        if (history != null) {
            trimShards(history.listShardIds(mailbox), new HistoryTrim(mailbox.getId(), getEndOffset(mailbox)));
            mailbox.setHistory(null);
        }
    }

    public void onMailboxAdded(HistorySource mailbox) {
        if (mailbox.getHistory() != null) {
            mailbox.getHistory().enterShard(this);
        }
    }

    /** Must precede the capture of a departure, and may be repeated. */
    public void onMailboxRemoved(HistorySource mailbox) {
        RetainedHistory history = mailbox.getHistory();
        long byteCount = history == null || history.isBetweenShards() ? 0 : history.leaveShard(mailbox);
        if (history != null && byteCount > 0) {
            Holding earlier = holdings.get(mailbox.getId());
            OffsetRange offsets = new OffsetRange(
                    mailbox.toReaderOffset(history.getFirstOffset()),
                    mailbox.toReaderOffset(mailbox.getFirstOffset() - 1) + 1);
            holdings.put(
                    mailbox.getId(),
                    new Holding(mailbox.getId(), offsets, byteCount + (earlier == null ? 0 : earlier.byteCount)));
        }
    }

    public void onOwnerReplaced(NodeInfo formerOwner, long timeMs) {
        if (position > 0) {
            formerOwners.addEntry(new FormerOwners.Entry(formerOwner, timeMs));
        }
    }

    /** A file of the lost history must not pass for one that has the events which are archived from now on. */
    public void skipLostPositions() {
        position += position == 0 ? 0 : RECOVERY_POSITION_GAP;
    }

    public void applyTrim(HistoryTrim trim) {
        Holding holding = holdings.get(trim.mailboxId());
        if (holding == null || trim.firstOffset() <= holding.offsets.fromOffset()) {
            return;
        }
        OffsetRange offsets = new OffsetRange(trim.firstOffset(), holding.offsets.beforeOffset());
        if (offsets.isEmpty()) {
            holdings.remove(trim.mailboxId());
        } else {
            double share = (double) (offsets.beforeOffset() - offsets.fromOffset())
                    / (offsets.beforeOffset() - holding.offsets.fromOffset());
            holdings.put(trim.mailboxId(), new Holding(trim.mailboxId(), offsets, (long) (holding.byteCount * share)));
        }
    }

    /** Removes the pending trims that their shard has applied. */
    public void forgetTrims(TrimBatch batch) {
        Long2LongLinkedOpenHashMap trims = pendingTrims.get(batch.shardId);
        if (trims != null) {
            batch.trims.forEach(trim -> trims.remove(trim.mailboxId(), trim.firstOffset()));
            if (trims.isEmpty()) {
                pendingTrims.remove(batch.shardId);
            }
        }
    }

    @Override
    public long getPosition() {
        return position;
    }

    @Override
    public long measureLiveBytes() {
        long byteCount =
                holdings.values().stream().mapToLong(Holding::byteCount).sum();
        for (HistorySource mailbox : mailboxes.get()) {
            byteCount += mailbox.getHistory() == null ? 0 : mailbox.getHistory().getLocalBytes();
        }
        return byteCount;
    }

    @Override
    public Long2LongMap copyFirstOffsets() {
        Long2LongMap firstOffsets = new Long2LongOpenHashMap();
        holdings.values().forEach(holding -> firstOffsets.put(holding.mailboxId, holding.offsets.fromOffset()));
        for (HistorySource mailbox : mailboxes.get()) {
            if (mailbox.getHistory() != null) {
                firstOffsets.put(
                        mailbox.getId(),
                        mailbox.toReaderOffset(mailbox.getHistory().getFirstOffset()));
            }
        }
        return firstOffsets;
    }

    /** Returns the number of holdings and pending trims. */
    public int getEntryCount() {
        return holdings.size()
                + pendingTrims.values().stream().mapToInt(Map::size).sum();
    }

    /** Returns no image for a shard that has never had history. */
    public List<Image> listImages() {
        List<Image> images = new ArrayList<>();
        List<Holding> allHoldings = List.copyOf(holdings.values());
        for (int index = 0; index < allHoldings.size() || (index == 0 && position > 0); index += MAX_IMAGE_ENTRIES) {
            images.add(new Image(
                    position,
                    allHoldings.subList(index, Math.min(allHoldings.size(), index + MAX_IMAGE_ENTRIES)),
                    List.of(),
                    index == 0 ? formerOwners.listEntries() : List.of()));
        }
        for (int shardId : pendingTrims.keySet()) {
            images.add(new Image(position, List.of(), List.of(listTrims(shardId, Integer.MAX_VALUE)), List.of()));
        }
        return images;
    }

    public void restoreImage(Image image) {
        position = image.position;
        image.formerOwners.forEach(formerOwners::addEntry);
        image.holdings.forEach(holding -> holdings.put(holding.mailboxId, holding));
        image.pendingTrims.forEach(batch -> batch.trims.forEach(trim -> addPendingTrim(batch.shardId, trim)));
    }

    int getShardId() {
        return shardId;
    }

    long getClockMs() {
        return clockMs.getAsLong();
    }

    ByteWriter getEmptyBuffer() {
        buffer.truncate(0);
        return buffer;
    }

    void appendEvents(long mailboxId, long firstOffset, ByteWriter records) {
        position += records.getSize();
        archive.appendEvents(mailboxId, firstOffset, new Slice(records.getArray(), 0, records.getSize()));
        if (records.getSize() > MAX_REUSED_BYTES) {
            buffer = new ByteWriter();
        }
    }

    void trimShards(List<Integer> shardIds, HistoryTrim trim) {
        for (int shardId : shardIds) {
            if (shardId == this.shardId) {
                applyTrim(trim);
            } else {
                addPendingTrim(shardId, trim);
            }
        }
    }

    /** {@code listener} runs whenever a trim becomes pending. */
    public void setTrimListener(@Nullable Runnable listener) {
        trimListener = listener;
    }

    public Set<Integer> getTrimmedShardIds() {
        return pendingTrims.keySet();
    }

    public TrimBatch listTrims(int shardId, int maxCount) {
        return new TrimBatch(
                shardId,
                Objects.requireNonNull(pendingTrims.get(shardId)).long2LongEntrySet().stream()
                        .limit(maxCount)
                        .map(entry -> new HistoryTrim(entry.getLongKey(), entry.getLongValue()))
                        .toList());
    }

    private void addPendingTrim(int shardId, HistoryTrim trim) {
        pendingTrims
                .computeIfAbsent(shardId, _ -> new Long2LongLinkedOpenHashMap())
                .mergeLong(trim.mailboxId(), trim.firstOffset(), Math::max);
        if (trimListener != null) {
            trimListener.run();
        }
    }

    private static long getEndOffset(HistorySource mailbox) {
        return mailbox.toReaderOffset(mailbox.getFirstOffset());
    }
}
