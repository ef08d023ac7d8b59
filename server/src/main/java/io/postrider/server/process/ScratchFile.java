package io.postrider.server.process;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;

/** A mapped file of equally sized pages. It has no name, so its space also returns when the process is killed. */
final class ScratchFile {
    private static final int MIN_FILE_BYTES = 32 << 20;
    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(NodePageAllocator.PAGE_BYTES);

    private final int pageBytes;
    private final FileChannel channel;
    private final Arena arena = Arena.ofShared();
    private final MemorySegment mapping;
    private final ArrayDeque<ByteBuffer> freePages = new ArrayDeque<>();
    private long reservedBytes;

    ScratchFile(Path directory, int pageBytes) throws IOException {
        this.pageBytes = pageBytes;
        Path path = Files.createTempFile(directory, "pages", ".tmp");
        channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
        try {
            Files.delete(path);
            mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, Math.max(MIN_FILE_BYTES, pageBytes), arena);
        } catch (IOException exception) {
            channel.close();
            throw exception;
        }
    }

    boolean hasFreePage() {
        return !freePages.isEmpty() || reservedBytes < mapping.byteSize();
    }

    boolean isUnused() {
        return (long) freePages.size() * pageBytes == reservedBytes;
    }

    ByteBuffer allocatePage() throws IOException {
        if (!freePages.isEmpty()) {
            return freePages.pop();
        }
        // A write reports a full disk as an exception; a store into a hole of the mapping would raise SIGBUS.
        for (int written = 0; written < pageBytes; ) {
            written += channel.write(
                    ZEROS.slice(0, Math.min(ZEROS.capacity(), pageBytes - written)), reservedBytes + written);
        }
        if (reservedBytes + pageBytes == mapping.byteSize()) {
            channel.close();
        }
        ByteBuffer page = mapping.asSlice(reservedBytes, pageBytes).asByteBuffer();
        reservedBytes += pageBytes;
        return page;
    }

    void releasePage(ByteBuffer page) {
        freePages.push(page);
    }

    void delete() throws IOException {
        arena.close();
        channel.close();
    }
}
