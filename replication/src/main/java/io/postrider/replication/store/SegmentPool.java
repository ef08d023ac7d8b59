package io.postrider.replication.store;

import io.postrider.replication.api.HostEnvironment;
import io.postrider.replication.api.ReplicationSettings;
import io.postrider.replication.disk.Disk;
import io.postrider.replication.disk.DiskFile;
import io.postrider.replication.disk.DiskQueue;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The segments in use, and the spare files that later segments overwrite. */
final class SegmentPool {
    private static final int SPARE_EXPIRY_TICKS = 200;
    private static final int RESERVED_FILE_COUNT = 2;

    private final HostEnvironment environment;
    private final DiskQueue bulkQueue;
    private final ArrayDeque<Segment> liveSegments = new ArrayDeque<>();
    private final ArrayDeque<Spare> spares = new ArrayDeque<>();
    private final List<SegmentFile> reservedFiles = new ArrayList<>();
    private long tickCount;
    private @Nullable SegmentFile unfinishedSpare;
    private long preallocatedBytes;
    private boolean isPreallocating;

    private record Spare(SegmentFile file, long expiryTick) {}

    SegmentPool(HostEnvironment environment, DiskQueue bulkQueue) {
        this.environment = environment;
        this.bulkQueue = bulkQueue;
    }

    /** Opens the existing files, which blocks, and returns the live segments in order. */
    List<Segment> openFiles() throws IOException {
        Disk disk = environment.disk();
        disk.syncDirectory();
        List<Segment> found = new ArrayList<>();
        for (String name : disk.listFiles()) {
            if (name.startsWith(SegmentFile.PREFIX)) {
                DiskFile handle = disk.openFile(name);
                // The previous process may have died between a write and its fsync.
                handle.sync();
                SegmentFile file = new SegmentFile(disk, name, handle.getSize(), handle);
                SegmentHeader header = SegmentHeader.read(file);
                if (header == null) {
                    recycleFile(file, 0);
                } else {
                    found.add(new Segment(file, header, 0));
                }
            }
        }
        found.sort(Comparator.comparingLong(segment -> segment.header().sequence()));
        for (Segment segment : found) {
            if (segment.header().sequence() < found.getLast().header().firstLiveSequence()) {
                recycleFile(segment.file(), 0);
            } else {
                addSegment(segment.file(), segment.header());
            }
        }
        reserveFiles();
        return List.copyOf(liveSegments);
    }

    /** Each start needs a new segment before the node can vote, also if its disk has no free byte by then. */
    private void reserveFiles() throws IOException {
        ReplicationSettings settings = environment.settings();
        for (Spare spare : List.copyOf(spares)) {
            if (spare.file().getCapacity() == settings.minSegmentBytes()
                    && reservedFiles.size() < RESERVED_FILE_COUNT) {
                spares.remove(spare);
                reservedFiles.add(spare.file());
            }
        }
        int fileCount = RESERVED_FILE_COUNT + (spares.isEmpty() ? 1 : 0);
        if (reservedFiles.size() < fileCount && environment.disk().getFreeBytes() > settings.reserveBytes()) {
            long firstId = environment.loop().getRandom().nextLong();
            while (reservedFiles.size() < fileCount) {
                SegmentFile file = createFile(firstId + reservedFiles.size(), settings.minSegmentBytes());
                file.preallocate(0, file.getCapacity());
                reservedFiles.add(file);
            }
        }
        if (spares.isEmpty() && !reservedFiles.isEmpty()) {
            recycleFile(reservedFiles.removeLast(), 0);
        }
    }

    /** Starts the next segment in a spare file, or else in a new file that grows as it is written. */
    Segment startSegment() {
        long sequence =
                liveSegments.isEmpty() ? 1 : liveSegments.getLast().header().sequence() + 1;
        long firstLiveSequence =
                liveSegments.isEmpty() ? 1 : liveSegments.getFirst().header().sequence();
        long salt = environment.loop().getRandom().nextLong();
        return addSegment(
                spares.isEmpty()
                        ? createFile(chooseCapacity())
                        : spares.removeLast().file(),
                new SegmentHeader(
                        sequence,
                        salt,
                        firstLiveSequence,
                        environment.settings().blockBytes()));
    }

    /**
     * Unless a spare exists, preallocates {@code fraction} of one in the background. Writing it at once would take a small
     * machine's core for up to 100 ms.
     */
    void prepareSpare(double fraction) {
        if (isPreallocating || !spares.isEmpty()) {
            return;
        }
        if (unfinishedSpare == null) {
            unfinishedSpare = createFile(chooseCapacity());
            preallocatedBytes = 0;
        }
        SegmentFile file = unfinishedSpare;
        long startPosition = preallocatedBytes;
        long endPosition = fraction >= 1
                ? file.getCapacity()
                : (long) (fraction * file.getCapacity()) / file.getChunkBytes() * file.getChunkBytes();
        if (endPosition <= startPosition) {
            return;
        }
        isPreallocating = true;
        preallocatedBytes = endPosition;
        bulkQueue.submitUpdate(
                () -> file.preallocate(startPosition, endPosition),
                () -> {
                    isPreallocating = false;
                    if (endPosition == file.getCapacity()) {
                        unfinishedSpare = null;
                        recycleFile(file, 0);
                    }
                },
                () -> {
                    isPreallocating = false;
                    unfinishedSpare = null;
                    bulkQueue.submitCleanup(file::delete);
                });
    }

    long getFirstSequence() {
        return liveSegments.getFirst().header().sequence();
    }

    void releaseSegmentsBefore(long sequence) {
        long minCapacity = chooseCapacity() / 4;
        while (getFirstSequence() < sequence) {
            recycleFile(liveSegments.removeFirst().file(), minCapacity);
        }
    }

    /** Deletes spares that are no longer used. On a full disk two remain, so that commits can continue. */
    void onTick(boolean isDiskFull) {
        tickCount++;
        if (isDiskFull
                ? spares.size() > 2
                : spares.size() > 1 && spares.getFirst().expiryTick() < tickCount) {
            bulkQueue.submitCleanup(spares.removeFirst().file()::delete);
        }
    }

    List<SegmentFile> listFiles() {
        List<SegmentFile> files = new ArrayList<>(reservedFiles);
        liveSegments.forEach(segment -> files.add(segment.file()));
        spares.forEach(spare -> files.add(spare.file()));
        if (unfinishedSpare != null) {
            files.add(unfinishedSpare);
        }
        return files;
    }

    private Segment addSegment(SegmentFile file, SegmentHeader header) {
        liveSegments.add(new Segment(
                file,
                header,
                liveSegments.isEmpty() ? 0 : liveSegments.getLast().getEndOffset()));
        return liveSegments.getLast();
    }

    private void recycleFile(SegmentFile file, long minCapacity) {
        if (file.getCapacity() < Math.max(minCapacity, environment.settings().minSegmentBytes())) {
            bulkQueue.submitCleanup(file::delete);
        } else {
            spares.add(new Spare(file, tickCount + SPARE_EXPIRY_TICKS));
        }
    }

    /** Segments grow with the log, so that a small log takes little space and a large one few files. */
    private long chooseCapacity() {
        long liveBytes = liveSegments.isEmpty()
                ? 0
                : liveSegments.getLast().getEndOffset()
                        - liveSegments.getFirst().startOffset();
        ReplicationSettings settings = environment.settings();
        return Math.clamp(Long.highestOneBit(liveBytes / 2), settings.minSegmentBytes(), settings.maxSegmentBytes());
    }

    private SegmentFile createFile(long capacity) {
        return createFile(environment.loop().getRandom().nextLong(), capacity);
    }

    private SegmentFile createFile(long fileId, long capacity) {
        String name = SegmentFile.PREFIX + HexFormat.of().toHexDigits(fileId);
        return new SegmentFile(environment.disk(), name, capacity, null);
    }
}
