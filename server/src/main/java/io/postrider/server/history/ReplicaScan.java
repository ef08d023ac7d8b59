package io.postrider.server.history;

import io.postrider.core.shard.history.state.ExcerptBuilder;
import io.postrider.protocol.history.Excerpt;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.protocol.history.HistoryScan;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.replication.disk.DamagedFileException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers a scan from the files and the buffer of one replica, on the disk thread. A mailbox's offsets grow from file to file. */
final class ReplicaScan {
    private final FileSet fileSet;
    private final HistoryScan scan;
    private final HistoryQuery query;
    private final ExcerptBuilder builder;

    ReplicaScan(FileSet fileSet, HistoryScan scan) {
        this.fileSet = fileSet;
        this.scan = scan;
        query = scan.query();
        builder = new ExcerptBuilder(query, scan.maxBytes());
    }

    Excerpt scanEvents(RunSource buffer) throws IOException {
        List<HistoryFile> files = fileSet.getFiles().stream()
                .filter(file -> file.maxMs() >= scan.minMs() && file.minMs() <= scan.maxMs())
                .toList();
        int fromIndex = 0;
        while (fromIndex < files.size() && files.get(fromIndex).maxMs() < query.fromMs()) {
            fromIndex++;
        }
        int toIndex = files.size();
        while (toIndex > fromIndex && files.get(toIndex - 1).minMs() >= query.toMs()) {
            toIndex--;
        }
        // Only the offsets up to an event that is known to be too early, or between two that are too late, are skipped,
        // so
        // a missing file leaves a gap. The buffer can have earlier times than those, because a staged message gets its
        // offset late.
        OffsetRange lastEarlyRun = findFirstRun(files.subList(0, fromIndex).reversed(), true);
        List<HistoryFile> lateFiles = files.subList(toIndex, files.size());
        OffsetRange firstLateRun = findFirstRun(lateFiles, false);
        OffsetRange lastLateRun = firstLateRun == null ? null : findFirstRun(lateFiles.reversed(), true);
        OffsetRange early = new OffsetRange(0, lastEarlyRun == null ? 0 : lastEarlyRun.beforeOffset());
        OffsetRange late = firstLateRun == null || lastLateRun == null
                ? new OffsetRange(0, 0)
                : new OffsetRange(firstLateRun.fromOffset(), lastLateRun.beforeOffset());
        List<HistoryFile> candidates = files.subList(fromIndex, toIndex);
        if (query.isBackward()) {
            scanSource(buffer);
            skipOffsets(late);
            scanFiles(candidates.reversed());
            skipOffsets(early);
        } else {
            skipOffsets(early);
            scanFiles(candidates);
            skipOffsets(late);
            scanSource(buffer);
        }
        Excerpt excerpt = builder.buildExcerpt();
        // These have gaps of their own, which a later one can fill.
        for (HistoryFile file : fileSet.getDamagedFiles()) {
            if (!excerpt.listMissingOffsets(query).isEmpty()) {
                ReplicaScan salvage = new ReplicaScan(fileSet, scan);
                salvage.scanSource(createSource(file));
                excerpt = excerpt.merge(salvage.builder.buildExcerpt(), query);
            }
        }
        return excerpt;
    }

    private void skipOffsets(OffsetRange offsets) {
        if (!builder.isFinished()) {
            builder.skipOffsets(offsets);
        }
    }

    private void scanFiles(List<HistoryFile> files) throws IOException {
        for (int index = builder.isFinished() ? 0 : findStart(files);
                index < files.size() && !builder.isFinished();
                index++) {
            scanSource(createSource(files.get(index)));
        }
    }

    /** Returns the index of a file that no needed one precedes. A file without the mailbox only makes the search less exact. */
    private int findStart(List<HistoryFile> files) throws IOException {
        OffsetRange remaining = builder.getRemainingOffsets();
        int low = 0;
        for (int high = files.size(); high - low > 1; ) {
            int middle = (low + high) >>> 1;
            OffsetRange run = findFirstRun(files.subList(middle, middle + 1), query.isBackward());
            if (run != null
                    && (query.isBackward()
                            ? run.beforeOffset() >= remaining.beforeOffset()
                            : run.fromOffset() <= remaining.fromOffset())) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void scanSource(RunSource source) throws IOException {
        if (!builder.isFinished()) {
            source.visitRuns(
                    scan.mailboxId(), builder.getRemainingOffsets(), query.isBackward(), (firstOffset, _, records) -> {
                        builder.addRun(firstOffset, records);
                        return !builder.isFinished();
                    });
        }
    }

    private @Nullable OffsetRange findFirstRun(List<HistoryFile> files, boolean isBackward) throws IOException {
        List<OffsetRange> runs = new ArrayList<>();
        for (int index = 0; index < files.size() && runs.isEmpty(); index++) {
            createSource(files.get(index))
                    .visitRuns(scan.mailboxId(), OffsetRange.ALL, isBackward, (firstOffset, eventCount, _) -> {
                        runs.add(new OffsetRange(firstOffset, firstOffset + eventCount));
                        return false;
                    });
        }
        return runs.isEmpty() ? null : runs.getFirst();
    }

    private RunSource createSource(HistoryFile file) {
        return (mailboxId, offsets, isBackward, visitor) -> {
            try (HistoryFileReader reader = HistoryFileReader.openFile(fileSet.disk, file)) {
                reader.visitRuns(mailboxId, offsets, isBackward, visitor);
            } catch (DamagedFileException exception) {
                fileSet.markDamaged(file, exception);
            }
        };
    }
}
