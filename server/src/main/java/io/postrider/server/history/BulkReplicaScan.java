package io.postrider.server.history;

import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.history.BulkScan;
import io.postrider.protocol.history.HistoryFileName;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.protocol.model.EventRecord;
import io.postrider.replication.disk.DamagedFileException;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Answers a {@link BulkScan} from the files and the buffer of one replica. It runs on the disk thread, in steps between other work. */
final class BulkReplicaScan {
    private final FileSet fileSet;
    private final List<Collector> collectors = new ArrayList<>();

    /** A rewrite between two steps gives a file a new name. Its events are then found again, and ignored. */
    private final Set<HistoryFileName> visitedNames = new HashSet<>();

    private final long minMs;
    private final long maxMs;
    private final List<BulkScan.Run> runs = new ArrayList<>();

    /** Reused, because a scan decompresses several times what it returns, and each young collection pauses the live traffic. */
    private final ByteWriter block = new ByteWriter(0);

    private int blockIndex;

    /** The runs of the block before this position belong to earlier mailboxes than the current range's. */
    private int runPosition;

    private long stepBlockCount;

    /** What is left of the scan's {@code maxBytes}. */
    private long freeBytes;

    /** Joins the runs of one range. A mailbox's offsets grow from file to file. */
    private final class Collector {
        final int rangeIndex;
        final BulkScan.Range range;
        ByteWriter records = new ByteWriter(0);
        long firstOffset;
        long nextOffset;
        long byteCount;

        Collector(int rangeIndex, BulkScan.Range range) {
            this.rangeIndex = rangeIndex;
            this.range = range;
            firstOffset = range.offsets().fromOffset();
            nextOffset = firstOffset;
        }

        boolean isFinished() {
            return isComplete() || freeBytes <= 0;
        }

        boolean isComplete() {
            return nextOffset >= range.offsets().beforeOffset() || byteCount >= range.maxBytes();
        }

        void addRun(long runOffset, int eventCount, Slice run) {
            long fromOffset = Math.max(runOffset, nextOffset);
            long endOffset = Math.min(runOffset + eventCount, range.offsets().beforeOffset());
            if (fromOffset >= endOffset || isFinished()) {
                return;
            }
            if (fromOffset > nextOffset) {
                finishRun();
                firstOffset = fromOffset;
            }
            Slice added = endOffset - fromOffset == eventCount
                    ? run
                    : EventRecord.sliceRecords(run, fromOffset - runOffset, endOffset - fromOffset);
            if (byteCount == 0) {
                records = new ByteWriter(range.maxBytes() / 2);
            }
            records.writeRaw(added.array(), added.offset(), added.length());
            byteCount += added.length();
            freeBytes -= added.length();
            nextOffset = endOffset;
        }

        void finishRun() {
            if (nextOffset > firstOffset) {
                runs.add(new BulkScan.Run(rangeIndex, new OffsetRange(firstOffset, nextOffset), records.toSlice()));
                records = new ByteWriter(0);
            }
        }
    }

    BulkReplicaScan(FileSet fileSet, BulkScan scan) {
        this.fileSet = fileSet;
        freeBytes = scan.maxBytes();
        scan.ranges().forEach(range -> collectors.add(new Collector(collectors.size(), range)));
        minMs = scan.ranges().stream().mapToLong(BulkScan.Range::minMs).min().orElse(0);
        maxMs = scan.ranges().stream().mapToLong(BulkScan.Range::maxMs).max().orElse(0);
    }

    /** Reads whole files until it has decompressed {@code maxBlockCount} blocks. Returns the result after the last one and {@code buffer}, and otherwise null. */
    BulkScan.@Nullable Result runStep(EventBuffer.View buffer, long maxBlockCount) throws IOException {
        stepBlockCount = 0;
        for (HistoryFile file : fileSet.streamAllFiles()
                .filter(file -> file.maxMs() >= minMs && file.minMs() <= maxMs && !visitedNames.contains(file.name()))
                .sorted(Comparator.comparingLong(file -> file.getPositions().fromOffset()))
                .toList()) {
            visitedNames.add(file.name());
            if (!tryScanFile(file) || stepBlockCount >= maxBlockCount) {
                return null;
            }
        }
        Long2ObjectOpenHashMap<List<Collector>> collectorsById = new Long2ObjectOpenHashMap<>();
        collectors.stream()
                .filter(collector -> !collector.isFinished())
                .forEach(collector -> collectorsById
                        .computeIfAbsent(collector.range.mailboxId(), _ -> new ArrayList<>())
                        .add(collector));
        if (!collectorsById.isEmpty()) {
            buffer.visitMailboxes(
                    id -> freeBytes > 0 && collectorsById.containsKey(id),
                    run -> collectorsById
                            .get(run.mailboxId())
                            .forEach(
                                    collector -> collector.addRun(run.firstOffset(), run.eventCount(), run.records())));
        }
        collectors.forEach(Collector::finishRun);
        return new BulkScan.Result(
                runs,
                false,
                collectors.stream()
                        .filter(collector -> freeBytes <= 0 && !collector.isComplete())
                        .map(collector -> collector.rangeIndex)
                        .toList());
    }

    /** Returns false if the file is damaged. Its good blocks are then read under its new name. */
    private boolean tryScanFile(HistoryFile file) throws IOException {
        List<Collector> selected = collectors.stream()
                .filter(collector -> !collector.isFinished()
                        && file.maxMs() >= collector.range.minMs()
                        && file.minMs() <= collector.range.maxMs())
                .toList();
        if (selected.isEmpty()) {
            return true;
        }
        blockIndex = -1;
        try (HistoryFileReader reader = HistoryFileReader.openFile(fileSet.disk, file)) {
            for (Collector collector : selected) {
                scanRange(reader, collector);
            }
            return true;
        } catch (DamagedFileException exception) {
            fileSet.markDamaged(file, exception);
            return false;
        }
    }

    private void scanRange(HistoryFileReader reader, Collector collector) throws IOException {
        long mailboxId = collector.range.mailboxId();
        int lastIndex =
                reader.findLastBlock(mailboxId, collector.range.offsets().beforeOffset() - 1);
        for (int index = Math.max(0, reader.findLastBlock(mailboxId, collector.nextOffset));
                index <= lastIndex && !collector.isFinished();
                index++) {
            if (index != blockIndex) {
                reader.decompressBlock(index, block);
                blockIndex = index;
                runPosition = 0;
                stepBlockCount++;
            }
            byte[] array = block.getArray();
            while (runPosition < block.getSize() && LittleEndian.getLong(array, runPosition) < mailboxId) {
                runPosition = HistoryFileReader.skipRun(array, runPosition);
            }
            for (int position = runPosition;
                    position < block.getSize() && LittleEndian.getLong(array, position) == mailboxId;
                    position = HistoryFileReader.skipRun(array, position)) {
                HistoryFileReader.Run run = HistoryFileReader.readRun(array, position);
                collector.addRun(run.firstOffset(), run.eventCount(), run.records());
            }
        }
    }
}
