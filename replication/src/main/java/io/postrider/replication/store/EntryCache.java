package io.postrider.replication.store;

import io.postrider.replication.disk.DamagedFileException;
import io.postrider.replication.disk.DiskQueue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** Provides the content of a shard's entries: the newest from the heap, the others from the segments. */
public final class EntryCache {
    private static final int READ_AHEAD_BYTES = 4096;
    /** The system's read-ahead would also fetch the entries of the other shards, from a disk that is already busy. */
    private static final int MIN_UNCACHED_READ_BYTES = 128 << 10;

    private static final int MAX_BATCH_ENTRY_COUNT = 1024;
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    private final EntryIndex index;
    private final Budget budget;
    private final DiskQueue bulkQueue;
    private long evictedIndex;
    private long cachedBytes;

    /** The heap that the shards of one store share. */
    static final class Budget {
        private final long limitBytes;
        private long usedBytes;

        Budget(long limitBytes) {
            this.limitBytes = limitBytes;
        }
    }

    private record Location(Segment segment, long position, int byteCount) {}

    EntryCache(EntryIndex index, Budget budget, DiskQueue bulkQueue) {
        this.index = index;
        this.budget = budget;
        this.bulkQueue = bulkQueue;
        evictedIndex = index.getLastIndex();
    }

    /** Returns entries from {@code firstIndex} on, of about {@code maxBytes}; none if the first is not in the heap. */
    public List<LogRecord> getEntries(long firstIndex, long maxIndex, int maxBytes) {
        List<LogRecord> records = new ArrayList<>();
        long lastIndex = findBatchEnd(firstIndex, maxIndex, maxBytes);
        for (long entryIndex = firstIndex; entryIndex <= lastIndex; entryIndex++) {
            LogRecord record = index.getEntry(entryIndex).cachedRecord;
            if (record == null) {
                break;
            }
            records.add(record);
        }
        return records;
    }

    /**
     * Reads entries for which {@link #getEntries} returned none. Exactly one callback runs.
     *
     * @param onLoaded gets an empty list if the entries have left the log meanwhile
     * @param onFailure gets the cause and the last index of the unreadable range
     */
    public void loadEntries(
            long firstIndex,
            long maxIndex,
            int maxBytes,
            Consumer<List<LogRecord>> onLoaded,
            ObjLongConsumer<IOException> onFailure) {
        long lastIndex = findBatchEnd(firstIndex, Math.min(maxIndex, evictedIndex), maxBytes);
        List<Location> locations = new ArrayList<>();
        for (long entryIndex = firstIndex; entryIndex <= lastIndex; entryIndex++) {
            StoredEntry entry = index.getEntry(entryIndex);
            locations.add(new Location(entry.segment, entry.position, entry.byteCount));
        }
        StoredEntry last = index.getEntry(lastIndex);
        BooleanSupplier isCurrent = () -> firstIndex > index.getBaseIndex()
                && lastIndex <= index.getLastIndex()
                && index.getEntry(lastIndex) == last;
        bulkQueue.submitQuery(
                () -> readRecords(locations),
                records -> onLoaded.accept(isCurrent.getAsBoolean() ? records : List.of()),
                exception -> {
                    // After a relocation, the segment that was read may have been recycled.
                    if (isCurrent.getAsBoolean() && isUnmoved(firstIndex, locations.getFirst())) {
                        onFailure.accept(exception, lastIndex);
                    } else {
                        onLoaded.accept(List.of());
                    }
                });
    }

    void addEntry(LogRecord record, StoredEntry entry) {
        entry.cachedRecord = record;
        evictedIndex = Math.min(evictedIndex, record.index() - 1);
        entry.cachedBytes = entry.byteCount + ENTRY_OVERHEAD_BYTES;
        addBytes(entry.cachedBytes);
        if (record.index() - 1 > index.getBaseIndex()) {
            StoredEntry previous = index.getEntry(record.index() - 1);
            LogRecord fragment = previous.cachedRecord;
            // The parts of a proposal share its array, which stays in the heap until the last of them is evicted.
            if (fragment != null
                    && fragment.type() == RecordType.FRAGMENT
                    && fragment.payload().array() == record.payload().array()) {
                entry.cachedBytes += previous.cachedBytes;
                previous.cachedBytes = 0;
            }
        }
    }

    /** Evicts what nobody will read, then applied entries above the budget, then any above four times the budget. */
    void evictEntries(long unneededIndex, long appliedIndex, long durableIndex) {
        evictedIndex = Math.max(evictedIndex, index.getBaseIndex());
        while (evictedIndex < durableIndex) {
            long limitBytes = evictedIndex < appliedIndex ? budget.limitBytes : 4 * budget.limitBytes;
            // A shard keeps a small share even if others have used up the budget.
            if (evictedIndex >= unneededIndex && (budget.usedBytes <= limitBytes || cachedBytes <= limitBytes / 16)) {
                return;
            }
            evictedIndex++;
            removeRange(evictedIndex, evictedIndex);
        }
    }

    void removeRange(long firstIndex, long lastIndex) {
        for (long entryIndex = firstIndex; entryIndex <= lastIndex; entryIndex++) {
            StoredEntry entry = index.getEntry(entryIndex);
            if (entry.cachedRecord != null) {
                entry.cachedRecord = null;
                addBytes(-entry.cachedBytes);
            }
        }
    }

    private boolean isUnmoved(long entryIndex, Location location) {
        return index.getEntry(entryIndex).segment == location.segment();
    }

    private void addBytes(int byteCount) {
        cachedBytes += byteCount;
        budget.usedBytes += byteCount;
    }

    private long findBatchEnd(long firstIndex, long maxIndex, int maxBytes) {
        long limitIndex = Math.min(maxIndex, firstIndex + MAX_BATCH_ENTRY_COUNT - 1);
        long lastIndex = firstIndex;
        while (lastIndex < limitIndex && index.countBytes(firstIndex - 1, lastIndex + 1) <= maxBytes) {
            lastIndex++;
        }
        return lastIndex;
    }

    private static List<LogRecord> readRecords(List<Location> locations) throws IOException {
        List<LogRecord> records = new ArrayList<>();
        Segment segment = locations.getFirst().segment();
        RecordReader reader = segment.openReader(READ_AHEAD_BYTES);
        for (Location location : locations) {
            if (location.segment() != segment) {
                segment = location.segment();
                reader = segment.openReader(READ_AHEAD_BYTES);
            }
            LogRecord record = location.byteCount() < MIN_UNCACHED_READ_BYTES
                    ? reader.readRecord(location.position())
                    : reader.readSingleRecord(location.position(), location.byteCount());
            if (record == null) {
                throw new DamagedFileException(
                        "file " + segment.file().getName() + " is damaged at " + location.position());
            }
            records.add(record);
        }
        return records;
    }
}
