package io.postrider.agent.follow;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;

/** A file that stays readable after it is renamed or deleted. */
record OpenFile(FileChannel channel) implements AutoCloseable {
    /** Throws {@link NoSuchFileException} if the file has been renamed since {@code entry} was read. */
    static OpenFile open(FileEntry entry) throws IOException {
        FileChannel channel = FileChannel.open(entry.getPath());
        boolean isSameFile = false;
        try {
            FileEntry current = FileEntry.read(entry.getPath(), false);
            isSameFile = current != null && current.key().equals(entry.key());
        } finally {
            if (!isSameFile) {
                channel.close();
            }
        }
        if (!isSameFile) {
            throw new NoSuchFileException(entry.path());
        }
        return new OpenFile(channel);
    }

    long getSize() throws IOException {
        return channel.size();
    }

    /** Returns fewer bytes at the end of the file. */
    byte[] readBytes(long offset, int maxLength) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(channel.size() - offset, 0, maxLength));
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, offset + buffer.position()) < 0) {
                return Arrays.copyOf(buffer.array(), buffer.position());
            }
        }
        return buffer.array();
    }

    Prefix readPrefix(long length) throws IOException {
        return new Fingerprinter(this, length, new byte[0]).createPrefix(0);
    }

    boolean startsWith(Prefix prefix) throws IOException {
        return channel.size() >= prefix.length() && readPrefix(prefix.length()).equals(prefix);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
