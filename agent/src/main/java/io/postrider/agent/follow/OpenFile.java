package io.postrider.agent.follow;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A file that stays readable after it is renamed or deleted. */
record OpenFile(FileChannel channel, String key) implements AutoCloseable {
    /** A directory entry at one moment. */
    record Entry(Path path, String key, long size, long modifiedAtNs) {
        /** Returns null if there is no such file. */
        static @Nullable Entry read(Path path) throws IOException {
            try {
                BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
                if (!attributes.isRegularFile()) {
                    throw new IOException(path + " is not a regular file");
                }
                return new Entry(
                        path,
                        String.valueOf(attributes.fileKey()),
                        attributes.size(),
                        attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS));
            } catch (NoSuchFileException _) {
                return null;
            }
        }

        String getName() {
            return String.valueOf(path.getFileName());
        }
    }

    /** Throws {@link NoSuchFileException} if the file has been renamed since {@code entry} was read. */
    static OpenFile open(Entry entry) throws IOException {
        FileChannel channel = FileChannel.open(entry.path());
        Entry current = Entry.read(entry.path());
        if (current == null || !current.key().equals(entry.key())) {
            channel.close();
            throw new NoSuchFileException(entry.path().toString());
        }
        return new OpenFile(channel, entry.key());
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

    FilePosition.Prefix readPrefix(long length) throws IOException {
        return new Fingerprinter(this, length, new byte[0]).createPrefix(0);
    }

    boolean startsWith(FilePosition.Prefix prefix) throws IOException {
        return channel.size() >= prefix.length() && readPrefix(prefix.length()).equals(prefix);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
