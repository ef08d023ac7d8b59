package io.postrider.server.history;

import io.postrider.protocol.history.OffsetRange;
import io.postrider.replication.disk.DamagedFileException;
import io.postrider.replication.disk.Disk;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The history files of one replica. Only the disk thread changes them, and any thread may list them. */
final class FileSet {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileSet.class);

    final Disk disk;

    /** In the order of their positions, which may overlap. None lies within another. */
    private volatile List<HistoryFile> files = List.of();

    FileSet(Disk disk) {
        this.disk = disk;
    }

    List<HistoryFile> getFiles() {
        return files;
    }

    /** Returns the positions before {@code endPosition} that no file has. */
    List<OffsetRange> listHoles(long endPosition) {
        return new OffsetRange(0, endPosition)
                .subtract(files.stream().map(HistoryFile::getPositions).toList());
    }

    long sumEventBytes() {
        return files.stream().mapToLong(HistoryFile::eventBytes).sum();
    }

    /** Adds a durable file, and deletes those that it makes redundant, or itself if it lies within a larger one. */
    void addFile(HistoryFile added) throws IOException {
        if (files.stream().anyMatch(file -> isWithin(added, file) && !isWithin(file, added))) {
            disk.deleteFile(added.name().format());
            return;
        }
        List<HistoryFile> previous = files;
        files = Stream.concat(previous.stream().filter(file -> !isWithin(file, added)), Stream.of(added))
                .sorted(Comparator.comparingLong(file -> file.getPositions().fromOffset()))
                .toList();
        for (HistoryFile file : previous) {
            if (isWithin(file, added)) {
                disk.deleteFile(file.name().format());
            }
        }
    }

    void deleteFiles(Predicate<HistoryFile> condition) throws IOException {
        List<HistoryFile> deleted = files.stream().filter(condition).toList();
        files = files.stream().filter(condition.negate()).toList();
        for (HistoryFile file : deleted) {
            disk.deleteFile(file.name().format());
        }
    }

    /** Leaves a hole, which the replica then fills from its peers. */
    void deleteDamagedFile(HistoryFile file, DamagedFileException cause) throws IOException {
        LOGGER.warn("{} in {}; it will be copied from a peer", cause.getMessage(), disk);
        deleteFiles(file::equals);
    }

    private static boolean isWithin(HistoryFile inner, HistoryFile outer) {
        return outer.getPositions().intersect(inner.getPositions()).equals(inner.getPositions());
    }
}
