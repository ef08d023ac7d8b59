package io.postrider.replication.disk;

import io.postrider.protocol.codec.Slice;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;

/** A file of the local file system. Block-aligned writes bypass the page cache, because they are rarely read again. */
final class LocalFile implements DiskFile {
    private static final int BLOCK_BYTES = 4096;
    private static final int MIN_FREE_BYTES = 1 << 20;
    private static final ThreadLocal<ByteBuffer> BUFFERS = ThreadLocal.withInitial(HugePageBuffer::allocateBuffer);

    private final Path path;
    private final FileStore fileStore;
    private final FileChannel channel;
    private final FileChannel directChannel;

    LocalFile(Path path, FileStore fileStore, boolean usesDirectIo) throws IOException {
        this.path = path;
        this.fileStore = fileStore;
        try {
            channel = FileChannel.open(
                    path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        } catch (IOException exception) {
            throw classifyFailure(exception);
        }
        directChannel = usesDirectIo ? openDirectChannel() : channel;
    }

    private FileChannel openDirectChannel() {
        try {
            // The module jdk.unsupported exports this option, but naming it causes a warning that cannot be suppressed.
            OpenOption direct = (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
            return BLOCK_BYTES % fileStore.getBlockSize() == 0
                    ? FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE, direct)
                    : channel;
        } catch (IOException | ReflectiveOperationException | UnsupportedOperationException exception) {
            // The file system has no direct I/O.
            return channel;
        }
    }

    @Override
    public long getSize() throws IOException {
        return channel.size();
    }

    @Override
    public byte[] read(long position, int length) throws IOException {
        byte[] bytes = new byte[Math.clamp(channel.size() - position, 0, length)];
        ByteBuffer buffer = BUFFERS.get();
        int offset = 0;
        while (offset < bytes.length) {
            buffer.clear().limit(Math.min(buffer.capacity(), bytes.length - offset));
            int count = channel.read(buffer, position + offset);
            if (count < 0) {
                return Arrays.copyOf(bytes, offset);
            }
            buffer.get(0, bytes, offset, count);
            offset += count;
        }
        return bytes;
    }

    @Override
    public byte[] readUncached(long position, int length) throws IOException {
        int offset = (int) (position % BLOCK_BYTES);
        long alignedLength = Math.ceilDiv((long) offset + length, BLOCK_BYTES) * BLOCK_BYTES;
        ByteBuffer buffer = BUFFERS.get().clear();
        if (alignedLength > buffer.capacity()
                || directChannel.read(buffer.limit((int) alignedLength), position - offset) < offset + length) {
            return read(position, length);
        }
        byte[] bytes = new byte[length];
        buffer.get(offset, bytes);
        return bytes;
    }

    @Override
    public void write(long position, List<Slice> parts) throws IOException {
        long length = 0;
        for (Slice part : parts) {
            length += part.length();
        }
        FileChannel target = (position | length) % BLOCK_BYTES == 0 ? directChannel : channel;
        ByteBuffer buffer = BUFFERS.get().clear();
        long nextPosition = position;
        for (Slice part : parts) {
            for (int offset = 0; offset < part.length(); ) {
                int count = Math.min(buffer.remaining(), part.length() - offset);
                buffer.put(part.array(), part.offset() + offset, count);
                offset += count;
                if (!buffer.hasRemaining()) {
                    nextPosition += drainBuffer(buffer, target, nextPosition);
                }
            }
        }
        drainBuffer(buffer, target, nextPosition);
    }

    private int drainBuffer(ByteBuffer buffer, FileChannel target, long position) throws IOException {
        int length = buffer.flip().remaining();
        try {
            while (buffer.hasRemaining()) {
                // The rest of a partial write may be unaligned.
                (buffer.position() == 0 ? target : channel).write(buffer, position + buffer.position());
            }
        } catch (IOException exception) {
            throw classifyFailure(exception);
        }
        buffer.clear();
        return length;
    }

    /** The JDK reports ENOSPC and EDQUOT only as localized text, so the free space is checked as well. */
    IOException classifyFailure(IOException exception) throws IOException {
        boolean isFull = String.valueOf(exception.getMessage()).matches(".*(No space left|quota exceeded).*")
                || fileStore.getUsableSpace() < MIN_FREE_BYTES;
        return isFull ? new DiskFullException("no space left for " + path) : exception;
    }

    @Override
    public void sync() throws IOException {
        channel.force(false);
    }

    @Override
    public void close() throws IOException {
        try (channel) {
            directChannel.close();
        }
    }
}
