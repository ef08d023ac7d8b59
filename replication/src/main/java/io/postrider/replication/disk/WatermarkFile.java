package io.postrider.replication.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The watermark of one directory, in a private directory in tmpfs. Losing it is safe: the replicas ask their peers. */
final class WatermarkFile implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WatermarkFile.class);
    private static final String LINK_SUFFIX = ".directory";
    private static final String START_SUFFIX = ".start";

    /** Covers the restart of a node whose directory this process cannot see. */
    private static final Duration MIN_ORPHAN_AGE = Duration.ofDays(1);

    private final FileChannel channel;
    private final Path startPath;

    private WatermarkFile(Path directory) throws IOException {
        UserPrincipal owner = Files.getOwner(directory);
        Path sharedMemory = Path.of("/dev/shm");
        if (!Files.getFileStore(sharedMemory).type().equals("tmpfs")) {
            throw new IOException(sharedMemory + " is not a tmpfs");
        }
        Path parent = sharedMemory.resolve("postrider-" + owner.getName());
        Files.createDirectories(
                parent, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        if (!Files.getOwner(parent, LinkOption.NOFOLLOW_LINKS).equals(owner)) {
            throw new IOException(parent + " does not belong to " + owner.getName());
        }
        deleteOrphans(parent);
        String name = UUID.nameUUIDFromBytes(directory.toString().getBytes(StandardCharsets.UTF_8))
                .toString();
        if (!Files.isSymbolicLink(parent.resolve(name + LINK_SUFFIX))) {
            Files.createSymbolicLink(parent.resolve(name + LINK_SUFFIX), directory);
        }
        startPath = parent.resolve(name + START_SUFFIX);
        channel = FileChannel.open(
                parent.resolve(name), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        tryLock(channel, true);
        if (channel.size() == 0) {
            // Allocates the page now, so that a full tmpfs cannot fail a log write later.
            write(new byte[1]);
        }
    }

    /** Returns null if this machine has no usable tmpfs. */
    static @Nullable WatermarkFile open(Path directory) {
        try {
            return new WatermarkFile(directory);
        } catch (IOException exception) {
            LOGGER.warn(
                    "no watermark for {}, so every restart waits for all peers: {}", directory, exception.toString());
            return null;
        }
    }

    /** Uses the open channel, because closing any other descriptor of the file would release the lock. */
    byte[] read() throws IOException {
        return Channels.newInputStream(channel.position(0)).readAllBytes();
    }

    void write(byte[] watermark) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(watermark);
        while (buffer.hasRemaining()) {
            channel.write(buffer, buffer.position());
        }
    }

    /** Returns the id of the directory's last start since the machine booted, or an empty string. */
    String readStartId() throws IOException {
        return Files.exists(startPath) ? Files.readString(startPath) : "";
    }

    void writeStartId(String startId) {
        try {
            Files.writeString(startPath, startId);
        } catch (IOException exception) {
            LOGGER.warn("cannot write {}, so a restore may go unnoticed: {}", startPath, exception.toString());
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    /** Deletes the watermarks of deleted directories. A link also dangles if its directory is in another container. */
    static void deleteOrphans(Path parent) throws IOException {
        try (DirectoryStream<Path> links = Files.newDirectoryStream(parent, "*" + LINK_SUFFIX)) {
            for (Path link : links) {
                Path watermark = parent.resolve(link.getFileName().toString().replace(LINK_SUFFIX, ""));
                if (Files.notExists(link) && isUnused(watermark)) {
                    Files.deleteIfExists(watermark);
                    Files.deleteIfExists(Path.of(watermark + START_SUFFIX));
                    Files.deleteIfExists(link);
                }
            }
        }
    }

    private static boolean isUnused(Path watermark) throws IOException {
        try (FileChannel channel = FileChannel.open(watermark, StandardOpenOption.WRITE)) {
            return Files.getLastModifiedTime(watermark)
                            .toInstant()
                            .isBefore(Instant.now().minus(MIN_ORPHAN_AGE))
                    && tryLock(channel, false);
        } catch (NoSuchFileException _) {
            return true;
        }
    }

    private static boolean tryLock(FileChannel channel, boolean isShared) throws IOException {
        try {
            return channel.tryLock(0, Long.MAX_VALUE, isShared) != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }
}
