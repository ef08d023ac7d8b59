package io.postrider.replication.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory of the local file system. */
public final class FileDisk implements Disk, Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileDisk.class);
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");

    private final Path directory;
    private final FileStore fileStore;
    private @Nullable FileChannel watermarkChannel;
    private boolean isWatermarkOpened;

    /** Creates {@code directory} if it does not exist. */
    public FileDisk(Path directory) throws IOException {
        createDurably(directory.toAbsolutePath());
        this.directory = directory.toRealPath();
        fileStore = Files.getFileStore(directory);
    }

    private static void createDurably(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDurably(parent);
            Files.createDirectories(directory);
            forceDirectory(parent);
        }
    }

    private static void forceDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString()).sorted().toList();
        }
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
        return new LocalFile(directory.resolve(name), fileStore);
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        Files.move(directory.resolve(sourceName), directory.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.deleteIfExists(directory.resolve(name));
    }

    @Override
    public void syncDirectory() throws IOException {
        forceDirectory(directory);
    }

    @Override
    public long getFreeBytes() throws IOException {
        return fileStore.getUsableSpace();
    }

    @Override
    public synchronized byte[] readWatermark() throws IOException {
        return openWatermark() == null ? new byte[0] : Files.readAllBytes(getWatermarkPath());
    }

    @Override
    public synchronized void writeWatermark(byte[] watermark) throws IOException {
        FileChannel channel = openWatermark();
        ByteBuffer buffer = ByteBuffer.wrap(watermark);
        while (channel != null && buffer.hasRemaining()) {
            channel.write(buffer, buffer.position());
        }
    }

    /** Returns the file in tmpfs that holds the watermark. Delete it together with the directory. */
    public Path getWatermarkPath() {
        byte[] key = directory.toString().getBytes(StandardCharsets.UTF_8);
        return SHARED_MEMORY.resolve("postrider-" + UUID.nameUUIDFromBytes(key));
    }

    private @Nullable FileChannel openWatermark() throws IOException {
        if (!isWatermarkOpened) {
            if (Files.isWritable(SHARED_MEMORY)
                    && Files.getFileStore(SHARED_MEMORY).type().equals("tmpfs")) {
                watermarkChannel = FileChannel.open(
                        getWatermarkPath(),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.WRITE,
                        LinkOption.NOFOLLOW_LINKS);
            } else {
                LOGGER.info("{} is not a writable tmpfs: every restart queries the peers", SHARED_MEMORY);
            }
            isWatermarkOpened = true;
        }
        return watermarkChannel;
    }

    @Override
    public synchronized void close() throws IOException {
        if (watermarkChannel != null) {
            watermarkChannel.close();
        }
    }

    @Override
    public String toString() {
        return directory.toString();
    }
}
