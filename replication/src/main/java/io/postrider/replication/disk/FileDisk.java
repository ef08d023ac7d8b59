package io.postrider.replication.disk;

import io.postrider.protocol.codec.Slice;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A directory of the local file system. */
public final class FileDisk implements Disk, Closeable {

    private static final String ORIGIN_FILE_NAME = "origin";
    private static final int ORIGIN_BYTES = 100;

    /** A later change of the inode shows that another program has overwritten the file and kept its modification time. */
    private static final long MAX_ORIGIN_WRITE_MS = 5000;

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
        return new LocalFile(directory.resolve(name), fileStore, true);
    }

    @Override
    public DiskFile openCachedFile(String name) throws IOException {
        return new LocalFile(directory.resolve(name), fileStore, false);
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

    /**
     * The file holds its own inode number and creation time, which no copy of files preserves. A block-level snapshot does, so it also
     * holds the id of the last start, which is kept beside the watermark too.
     */
    @Override
    public synchronized long readCopyTimeMs(long nowMs, boolean hasData) throws IOException {
        WatermarkFile watermark = openWatermark();
        String lastStartId = watermark == null ? "" : watermark.readStartId();
        long copyTimeMs = 0;
        try (DiskFile file = openFile(ORIGIN_FILE_NAME)) {
            Path path = directory.resolve(ORIGIN_FILE_NAME);
            byte[] bytes = file.read(0, ORIGIN_BYTES);
            String content = new String(bytes, StandardCharsets.US_ASCII).trim();
            Matcher saved = Pattern.compile(Pattern.quote(readIdentity(path)) + " ([0-9]{1,18}) ([0-9a-f]+)")
                    .matcher(content);
            boolean isOverwritten = ((FileTime) Files.getAttribute(path, "unix:ctime")).toMillis()
                            - Files.getLastModifiedTime(path).toMillis()
                    > MAX_ORIGIN_WRITE_MS;
            if (saved.matches() && !isOverwritten && (lastStartId.isEmpty() || lastStartId.equals(saved.group(2)))) {
                copyTimeMs = Long.parseLong(saved.group(1));
            } else if (hasData && !(content.isEmpty() && lastStartId.isEmpty())) {
                copyTimeMs = nowMs;
            }
            // rsync skips a file whose modification time has not changed, so this write comes before the identity is
            // read.
            file.write(0, List.of(Slice.of(Arrays.copyOf(bytes, ORIGIN_BYTES))));
            FileTime modifiedTime = Files.getLastModifiedTime(path);
            String startId =
                    HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
            String newContent = readIdentity(path) + " " + copyTimeMs + " " + startId;
            file.write(
                    0, List.of(Slice.of(Arrays.copyOf(newContent.getBytes(StandardCharsets.US_ASCII), ORIGIN_BYTES))));
            // A file system without creation times reports this time instead.
            Files.setLastModifiedTime(path, modifiedTime);
            file.sync();
            if (watermark != null) {
                watermark.writeStartId(startId);
            }
        } catch (DiskFullException _) {
            // A node with a full disk must start. Its next start repeats this.
        }
        return copyTimeMs;
    }

    private static String readIdentity(Path path) throws IOException {
        return Files.getAttribute(path, "unix:ino") + " "
                + Files.readAttributes(path, BasicFileAttributes.class).creationTime();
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
