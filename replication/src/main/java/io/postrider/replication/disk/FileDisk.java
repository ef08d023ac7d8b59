package io.postrider.replication.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A directory of the local file system. */
public final class FileDisk implements Disk, Closeable {

    private final Path directory;
    private final FileStore fileStore;
    private @Nullable WatermarkFile watermarkFile;
    private boolean isWatermarkOpened;

    /** Creates {@code directory} if it does not exist. */
    public FileDisk(Path directory) throws IOException {
        createDirectories(directory);
        this.directory = directory.toRealPath();
        fileStore = Files.getFileStore(directory);
    }

    /** Unlike {@link Files#createDirectories}, makes each new name durable. */
    public static void createDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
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
    public long getTotalBytes() throws IOException {
        return fileStore.getTotalSpace();
    }

    @Override
    public synchronized byte[] readWatermark() throws IOException {
        WatermarkFile file = openWatermark();
        return file == null ? new byte[0] : file.read();
    }

    @Override
    public synchronized void writeWatermark(byte[] watermark) throws IOException {
        WatermarkFile file = openWatermark();
        if (file != null) {
            file.write(watermark);
        }
    }

    private @Nullable WatermarkFile openWatermark() {
        if (!isWatermarkOpened) {
            isWatermarkOpened = true;
            watermarkFile = WatermarkFile.open(directory);
        }
        return watermarkFile;
    }

    @Override
    public synchronized void close() throws IOException {
        if (watermarkFile != null) {
            watermarkFile.close();
        }
    }

    @Override
    public String toString() {
        return directory.toString();
    }
}
