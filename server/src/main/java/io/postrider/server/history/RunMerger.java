package io.postrider.server.history;

import io.postrider.replication.disk.DamagedFileException;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Reads all runs of several files in the order of their mailbox ids and offsets, with one block of each in memory. */
final class RunMerger implements Closeable {
    private final FileSet fileSet;
    private final List<HistoryFileReader> readers = new ArrayList<>();
    private final ArrayDeque<HistoryFile> unopenedFiles;
    private final PriorityQueue<Cursor> cursors = new PriorityQueue<>(
            Comparator.comparingLong((Cursor cursor) -> cursor.getRun().mailboxId())
                    .thenComparingLong(cursor -> cursor.getRun().firstOffset()));

    private static final class Cursor {
        final HistoryFileReader reader;
        List<HistoryFileReader.Run> runs = List.of();
        int runIndex = -1;
        int nextBlockIndex;

        Cursor(HistoryFileReader reader) {
            this.reader = reader;
        }

        HistoryFileReader.Run getRun() {
            return runs.get(runIndex);
        }
    }

    RunMerger(FileSet fileSet, List<HistoryFile> files) {
        this.fileSet = fileSet;
        unopenedFiles = new ArrayDeque<>(files);
    }

    /** Returns null after the last run. A damaged file is marked before the exception is thrown. */
    HistoryFileReader.@Nullable Run readRun() throws IOException {
        while (!unopenedFiles.isEmpty()) {
            HistoryFile file = unopenedFiles.removeFirst();
            try {
                readers.add(HistoryFileReader.openFile(fileSet.disk, file));
            } catch (DamagedFileException exception) {
                fileSet.markDamaged(file, exception);
                throw exception;
            }
            advanceCursor(new Cursor(readers.getLast()));
        }
        Cursor cursor = cursors.poll();
        if (cursor == null) {
            return null;
        }
        HistoryFileReader.Run run = cursor.getRun();
        advanceCursor(cursor);
        return run;
    }

    @Override
    public void close() throws IOException {
        while (!readers.isEmpty()) {
            readers.removeLast().close();
        }
    }

    private void advanceCursor(Cursor cursor) throws IOException {
        for (cursor.runIndex++; cursor.runIndex == cursor.runs.size(); cursor.runIndex = 0) {
            if (cursor.nextBlockIndex == cursor.reader.info.blockCount()) {
                return;
            }
            try {
                cursor.runs = cursor.reader.readBlock(cursor.nextBlockIndex++);
            } catch (DamagedFileException exception) {
                fileSet.markDamaged(cursor.reader.info, exception);
                throw exception;
            }
        }
        cursors.add(cursor);
    }
}
