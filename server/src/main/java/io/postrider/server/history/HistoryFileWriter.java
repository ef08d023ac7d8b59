package io.postrider.server.history;

import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.EventRecord;
import io.postrider.server.node.config.HistorySettings;
import java.io.IOException;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/** Writes runs, in the order of their mailbox ids and offsets, as compressed blocks with an index. */
final class HistoryFileWriter {
    private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();

    private final PendingFile file;
    private final HistorySettings settings;
    private final ByteWriter block = new ByteWriter();
    private final ByteWriter index = new ByteWriter();
    private final ByteWriter output = new ByteWriter();
    private int blockCount;
    private long eventBytes;
    private long minMs = Long.MAX_VALUE;
    private long maxMs;

    // The last run.
    private int runPosition;
    private long mailboxId = Long.MIN_VALUE;
    private long endOffset;

    HistoryFileWriter(PendingFile file, HistorySettings settings) {
        this.file = file;
        this.settings = settings;
    }

    static int countRecords(Slice records) {
        int count = 0;
        for (int position = 0; position < records.length(); count++) {
            position += LittleEndian.getInt(records.array(), records.offset() + position + EventRecord.LENGTH);
        }
        return count;
    }

    /** Skips the records that an earlier run had too. */
    void addRun(long runMailboxId, long firstOffset, Slice records) throws IOException {
        byte[] array = records.array();
        int position = records.offset();
        int end = position + records.length();
        long offset = firstOffset;
        for (; runMailboxId == mailboxId && offset < endOffset && position < end; offset++) {
            position += LittleEndian.getInt(array, position + EventRecord.LENGTH);
        }
        while (position < end) {
            if (block.getSize() == 0 || runMailboxId != mailboxId || offset != endOffset) {
                beginRun(runMailboxId, offset);
            }
            int start = position;
            int limit = start + settings.blockBytes() - block.getSize();
            do {
                long timeMs = LittleEndian.getLong(array, position + EventRecord.ACCEPTED_AT_MS);
                minMs = Math.min(minMs, timeMs);
                maxMs = Math.max(maxMs, timeMs);
                position += LittleEndian.getInt(array, position + EventRecord.LENGTH);
                offset++;
            } while (position < end && position < limit);
            block.writeRaw(array, start, position - start);
            addToRunHeader(HistoryFile.RUN_EVENT_COUNT, (int) (offset - endOffset));
            addToRunHeader(HistoryFile.RUN_LENGTH, position - start);
            eventBytes += position - start;
            endOffset = offset;
            if (block.getSize() >= settings.blockBytes()) {
                finishBlock();
            }
        }
    }

    /** Makes the file durable. */
    HistoryFile finishFile() throws IOException {
        if (block.getSize() > 0) {
            finishBlock();
        }
        int indexStart = output.getSize();
        output.writeRaw(index.getArray(), 0, index.getSize());
        finishSection(indexStart);
        int footerStart = output.getSize();
        output.writeInt(HistoryFile.FORMAT_VERSION);
        output.writeInt(blockCount);
        output.writeLong(eventBytes);
        output.writeLong(minMs);
        output.writeLong(maxMs);
        finishSection(footerStart);
        writeOutput();
        file.commit(file.name);
        return new HistoryFile(file.name, file.getSize(), blockCount, eventBytes, minMs, maxMs);
    }

    private void beginRun(long runMailboxId, long firstOffset) {
        if (block.getSize() == 0) {
            index.writeLong(runMailboxId);
            index.writeLong(firstOffset);
            index.writeLong(file.getSize() + output.getSize());
            blockCount++;
        }
        mailboxId = runMailboxId;
        endOffset = firstOffset;
        runPosition = block.getSize();
        block.writeLong(runMailboxId);
        block.writeLong(firstOffset);
        block.writeLong(0);
    }

    private void addToRunHeader(int field, int increment) {
        int position = runPosition + field;
        LittleEndian.putInt(block.getArray(), position, LittleEndian.getInt(block.getArray(), position) + increment);
    }

    private void finishBlock() throws IOException {
        int start = output.getSize();
        output.writeInt(block.getSize());
        int position = output.reserve(COMPRESSOR.maxCompressedLength(block.getSize()));
        output.truncate(
                position + COMPRESSOR.compress(block.getArray(), 0, block.getSize(), output.getArray(), position));
        finishSection(start);
        block.truncate(0);
        if (output.getSize() >= settings.stepBytes()) {
            writeOutput();
        }
    }

    private void finishSection(int start) {
        output.writeInt(HistoryFile.computeChecksum(
                file.getSize() + start, output.getArray(), start, output.getSize() - start));
    }

    private void writeOutput() throws IOException {
        file.appendBytes(Slice.of(output.toByteArray()));
        output.truncate(0);
    }
}
