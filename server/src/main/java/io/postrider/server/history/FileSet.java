package io.postrider.server.history;

import io.postrider.protocol.history.OffsetRange;
import io.postrider.replication.disk.DamagedFileException;
import io.postrider.replication.disk.Disk;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

    /** They fill no hole, but their good blocks are read and copied until intact files have replaced them. */
    private volatile List<HistoryFile> damagedFiles = List.of();

    FileSet(Disk disk) {
        this.disk = disk;
    }

    List<HistoryFile> getFiles() {
        return files;
    }

    List<HistoryFile> getDamagedFiles() {
        return damagedFiles;
    }

    /** Returns the intact and the damaged files. */
    Stream<HistoryFile> streamAllFiles() {
        return Stream.concat(files.stream(), damagedFiles.stream());
    }

    /** Returns the positions before {@code endPosition} that no file has. */
    List<OffsetRange> listHoles(long endPosition) {
        return new OffsetRange(0, endPosition)
                .subtract(files.stream().map(HistoryFile::getPositions).toList());
    }

    long sumEventBytes() {
        return streamAllFiles().mapToLong(HistoryFile::eventBytes).sum();
    }

    /** Adds a durable file, and deletes those that it makes redundant, or itself if it lies within a larger one. */
    void addFile(HistoryFile added) throws IOException {
        if (added.name().isDamaged()) {
            damagedFiles = Stream.concat(damagedFiles.stream(), Stream.of(added))
                    .distinct()
                    .toList();
        } else if (files.stream().anyMatch(file -> isWithin(added, file) && !isWithin(file, added))) {
            disk.deleteFile(added.name().format());
        } else {
            // One assignment, so that no other thread sees a hole or a nested file.
            List<HistoryFile> replaced =
                    files.stream().filter(file -> isWithin(file, added)).toList();
            files = Stream.concat(files.stream().filter(file -> !isWithin(file, added)), Stream.of(added))
                    .sorted(Comparator.comparingLong(file -> file.getPositions().fromOffset()))
                    .toList();
            for (HistoryFile file : replaced) {
                disk.deleteFile(file.name().format());
            }
        }
        if (!damagedFiles.isEmpty()) {
            List<OffsetRange> intact =
                    files.stream().map(HistoryFile::getPositions).toList();
            deleteFiles(file -> file.name().isDamaged()
                    && file.getPositions().subtract(intact).isEmpty());
        }
    }

    void deleteFiles(Predicate<HistoryFile> condition) throws IOException {
        List<HistoryFile> deleted = streamAllFiles().filter(condition).toList();
        files = files.stream().filter(condition.negate()).toList();
        damagedFiles = damagedFiles.stream().filter(condition.negate()).toList();
        for (HistoryFile file : deleted) {
            disk.deleteFile(file.name().format());
        }
    }

    /** Leaves a hole, which the replica then fills from its peers. A file whose index is unreadable is deleted. */
    void markDamaged(HistoryFile file, DamagedFileException cause) throws IOException {
        LOGGER.warn("{} in {}; it will be copied from a peer", cause.getMessage(), disk);
        try {
            HistoryFileReader.openFile(disk, file).close();
        } catch (DamagedFileException _) {
            deleteFiles(file::equals);
            return;
        }
        renameAsDamaged(file, cause);
    }

    /** Like {@link #markDamaged}, but keeps the file until a copy replaces it, because a read error says nothing about its content. */
    void markUnreadable(HistoryFile file, IOException cause) throws IOException {
        LOGGER.warn(
                "Cannot read {} in {}: {}; it will be copied from a peer",
                file.name().format(),
                disk,
                cause.getMessage());
        renameAsDamaged(file, cause);
    }

    private void renameAsDamaged(HistoryFile file, IOException cause) throws IOException {
        HistoryFile damaged = file.markDamaged(cause);
        disk.renameFile(file.name().format(), damaged.name().format());
        deleteFiles(file::equals);
        addFile(damaged);
    }

    /** Notices the files that another program has deleted. */
    void forgetMissingFiles() throws IOException {
        Set<String> names = new HashSet<>(disk.listFiles());
        deleteFiles(file -> !names.contains(file.name().format()));
    }

    private static boolean isWithin(HistoryFile inner, HistoryFile outer) {
        return outer.getPositions().intersect(inner.getPositions()).equals(inner.getPositions());
    }
}
