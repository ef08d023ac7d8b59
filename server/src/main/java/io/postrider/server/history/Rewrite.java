package io.postrider.server.history;

import io.postrider.protocol.history.HistoryFileName;
import io.postrider.protocol.history.OffsetRange;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replaces adjacent files with one that has only their retained runs. It advances in short steps on the disk thread. */
final class Rewrite implements Closeable {
    /** A single file is rewritten only if this part of it is discarded. */
    private static final int MIN_GARBAGE_DIVISOR = 8;

    private final HistoryVolume volume;
    private final FileSet fileSet;
    private final List<HistoryFile> inputs;
    private final @Nullable Long2LongMap firstOffsets;
    private final HistoryFileName name;
    private final long inputBytes;
    private RunMerger merger;
    private @Nullable PendingFile file;

    /** Null while the first pass measures a single file. */
    private @Nullable HistoryFileWriter writer;

    private long liveBytes;
    private long freedBytes;

    /** {@code firstOffsets} must come from a state that has archived all of {@code inputs}. Null keeps all runs. */
    Rewrite(
            HistoryVolume volume,
            FileSet fileSet,
            List<HistoryFile> inputs,
            @Nullable Long2LongMap firstOffsets,
            long fileId) {
        this.volume = volume;
        this.fileSet = fileSet;
        this.inputs = inputs;
        this.firstOffsets = firstOffsets;
        name = new HistoryFileName(
                inputs.getFirst().name().shardId(),
                new OffsetRange(
                        inputs.getFirst().getPositions().fromOffset(),
                        inputs.getLast().getPositions().beforeOffset()),
                fileId);
        inputBytes = inputs.stream().mapToLong(HistoryFile::eventBytes).sum();
        merger = new RunMerger(fileSet, inputs);
    }

    /** Valid once the rewrite has ended. */
    long getFreedBytes() {
        return freedBytes;
    }

    /** Returns whether the rewrite has ended. */
    boolean runStep() throws IOException {
        if (!fileSet.streamAllFiles().toList().containsAll(inputs)) {
            return true;
        }
        if (writer == null && inputs.size() > 1) {
            return !tryBeginOutput(inputBytes);
        }
        for (long byteCount = 0; byteCount < volume.settings.stepBytes(); ) {
            HistoryFileReader.Run run = merger.readRun();
            if (run == null) {
                return finishPass();
            }
            byteCount += run.records().length();
            if (firstOffsets == null
                    || run.getOffsets().beforeOffset() > firstOffsets.getOrDefault(run.mailboxId(), Long.MAX_VALUE)) {
                liveBytes += run.records().length();
                if (writer != null) {
                    writer.addRun(run.mailboxId(), run.firstOffset(), run.records());
                }
            }
        }
        return false;
    }

    @Override
    public void close() throws IOException {
        merger.close();
        if (file != null) {
            file.close();
        }
    }

    private boolean finishPass() throws IOException {
        if (writer != null) {
            HistoryFile output = writer.finishFile();
            fileSet.addFile(output);
            freedBytes = inputBytes - output.eventBytes();
            return true;
        }
        if (inputs.getFirst().name().isDamaged()) {
            // Its bad blocks may have had retained events, so no intact file may take its positions.
            fileSet.deleteFiles(candidate -> liveBytes == 0 && inputs.contains(candidate));
            return true;
        }
        merger.close();
        merger = new RunMerger(fileSet, liveBytes == 0 ? List.of() : inputs);
        return (inputBytes - liveBytes) * MIN_GARBAGE_DIVISOR < inputBytes || !tryBeginOutput(liveBytes);
    }

    private boolean tryBeginOutput(long eventBytes) throws IOException {
        double ratio =
                (double) inputs.stream().mapToLong(HistoryFile::fileBytes).sum() / Math.max(1, inputBytes);
        long fileBytes = (long) (eventBytes * ratio);
        // A collection frees more than it takes, and a merge need not.
        if (eventBytes > 0
                && !(inputs.size() == 1
                        ? volume.hasSpaceAboveReserve(fileBytes)
                        : volume.hasSpaceWithoutEviction(fileBytes))) {
            return false;
        }
        file = new PendingFile(fileSet.disk, name);
        writer = new HistoryFileWriter(file, volume.settings);
        return true;
    }
}
