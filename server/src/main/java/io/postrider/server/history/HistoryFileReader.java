package io.postrider.server.history;

import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.replication.disk.DamagedFileException;
import io.postrider.replication.disk.Disk;
import io.postrider.replication.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import net.jpountz.lz4.LZ4Factory;

/** An open history file. Its methods throw {@link DamagedFileException} for a wrong checksum. */
final class HistoryFileReader implements RunSource, Closeable {
    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    final HistoryFile info;

    private final DiskFile file;
    private final byte[] index;

    /** A run whose {@code records} refer to its block. */
    record Run(long mailboxId, long firstOffset, int eventCount, Slice records) {
        OffsetRange getOffsets() {
            return new OffsetRange(firstOffset, firstOffset + eventCount);
        }
    }

    HistoryFileReader(HistoryFile info, DiskFile file) throws IOException {
        this.info = info;
        this.file = file;
        long position = info.getIndexPosition();
        index = HistoryFile.readVerified(
                        info.name(), file, position, info.fileBytes() - HistoryFile.FOOTER_BYTES - position)
                .array();
    }

    static HistoryFileReader openFile(Disk disk, HistoryFile info) throws IOException {
        DiskFile file = disk.openCachedFile(info.name().format());
        try {
            return new HistoryFileReader(info, file);
        } catch (IOException exception) {
            file.close();
            throw exception;
        }
    }

    @Override
    public void visitRuns(long mailboxId, OffsetRange offsets, boolean isBackward, Visitor visitor) throws IOException {
        int firstBlock = Math.max(0, findLastBlock(mailboxId, offsets.fromOffset()));
        int lastBlock = findLastBlock(mailboxId, offsets.beforeOffset() - 1);
        for (int step = 0; step <= lastBlock - firstBlock; step++) {
            List<Run> runs = readBlock(isBackward ? lastBlock - step : firstBlock + step);
            for (Run run : isBackward ? runs.reversed() : runs) {
                if (run.mailboxId == mailboxId
                        && !run.getOffsets().intersect(offsets).isEmpty()
                        && !visitor.visitRun(run.firstOffset, run.eventCount, Slice.of(run.records.copyBytes()))) {
                    return;
                }
            }
        }
    }

    List<Run> readBlock(int blockIndex) throws IOException {
        ByteWriter block = new ByteWriter(0);
        decompressBlock(blockIndex, block);
        List<Run> runs = new ArrayList<>();
        for (int position = 0; position < block.getSize(); position = skipRun(block.getArray(), position)) {
            runs.add(readRun(block.getArray(), position));
        }
        return runs;
    }

    static Run readRun(byte[] block, int position) {
        return new Run(
                LittleEndian.getLong(block, position),
                LittleEndian.getLong(block, position + HistoryFile.RUN_FIRST_OFFSET),
                LittleEndian.getInt(block, position + HistoryFile.RUN_EVENT_COUNT),
                new Slice(
                        block,
                        position + HistoryFile.RUN_HEADER_BYTES,
                        LittleEndian.getInt(block, position + HistoryFile.RUN_LENGTH)));
    }

    static int skipRun(byte[] block, int position) {
        return position + HistoryFile.RUN_HEADER_BYTES + LittleEndian.getInt(block, position + HistoryFile.RUN_LENGTH);
    }

    /** Replaces the content of {@code block}. It is empty for a bad block of a file that is known to be damaged. */
    void decompressBlock(int blockIndex, ByteWriter block) throws IOException {
        block.truncate(0);
        ByteReader section;
        try {
            section = new ByteReader(readSection(blockIndex));
        } catch (DamagedFileException exception) {
            if (info.name().isDamaged()) {
                return;
            }
            throw exception;
        }
        block.reserve(section.readInt());
        LZ4.safeDecompressor()
                .decompress(
                        section.getArray(),
                        section.getPosition(),
                        section.getRemaining(),
                        block.getArray(),
                        0,
                        block.getSize());
    }

    /** Returns a block before its decompression. */
    Slice readSection(int blockIndex) throws IOException {
        long position = getIndexValue(blockIndex, 2);
        long end = blockIndex + 1 < info.blockCount() ? getIndexValue(blockIndex + 1, 2) : info.getIndexPosition();
        return HistoryFile.readVerified(info.name(), file, position, end - position);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /** Returns the last block that does not start after {@code offset} of {@code mailboxId}, or -1. */
    int findLastBlock(long mailboxId, long offset) {
        int low = -1;
        for (int high = info.blockCount(); high - low > 1; ) {
            int middle = (low + high) >>> 1;
            long firstId = getIndexValue(middle, 0);
            if (firstId < mailboxId || (firstId == mailboxId && getIndexValue(middle, 1) <= offset)) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private long getIndexValue(int blockIndex, int column) {
        return LittleEndian.getLong(index, blockIndex * HistoryFile.INDEX_ENTRY_BYTES + column * Long.BYTES);
    }
}
