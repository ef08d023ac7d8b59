package io.postrider.script.v8;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.postrider.protocol.codec.Slice;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Shared memory for the large requests of one connection, which cost the kernel more than their copies. The worker creates
 * the file, and the node deletes it when it maps it. See journal/measurements/peer-throughput.md.
 */
public final class RequestMemory implements AutoCloseable {
    private static final int MAX_BYTES = 16 << 20;

    /** Leaves a container's small file system to the watermarks. */
    private static final long MIN_FREE_BYTES = 256 << 20;

    private static final Path DIRECTORY = Path.of("/dev/shm");
    private static final String FILE_PREFIX = "postrider.requests.";
    private static final long MIN_ORPHAN_AGE_MS = 600_000;

    final long id;

    private final Arena arena = Arena.ofConfined();
    private final ByteBuffer buffer;

    private RequestMemory(long id, FileChannel channel) throws IOException {
        this.id = id;
        buffer = channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size(), arena)
                .asByteBuffer();
    }

    /** Returns memory for more than twice {@code requestBytes}, or null if that is unavailable. */
    static @Nullable RequestMemory tryCreate(int requestBytes) {
        long byteCount = 4L * Integer.highestOneBit(requestBytes);
        if (byteCount > MAX_BYTES || DIRECTORY.toFile().getUsableSpace() < MIN_FREE_BYTES) {
            return null;
        }
        long id = ThreadLocalRandom.current().nextLong();
        try (FileChannel channel = FileChannel.open(
                getPath(id),
                Set.of(CREATE_NEW, READ, WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            // An access to an unallocated page of a full file system would be a bus error.
            ByteBuffer zeros = ByteBuffer.allocate(64 << 10);
            while (channel.position() < byteCount) {
                channel.write(zeros.clear());
            }
            return new RequestMemory(id, channel);
        } catch (IOException _) {
            getPath(id).toFile().delete();
            return null;
        }
    }

    /** Returns null if the file is gone, which happens when the worker has closed the connection. */
    public static @Nullable RequestMemory tryOpen(long id) {
        Path path = getPath(id);
        try (FileChannel channel = FileChannel.open(path, READ, WRITE, LinkOption.NOFOLLOW_LINKS)) {
            // Another user could have taken the name after that.
            boolean isOwnFile =
                    Files.getOwner(path, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")));
            return isOwnFile ? new RequestMemory(id, channel) : null;
        } catch (IOException _) {
            return null;
        } finally {
            path.toFile().delete();
        }
    }

    /** A file remains if a node and its worker are killed between its creation and its mapping. */
    public static void deleteOrphans() {
        File[] files = DIRECTORY.toFile().listFiles((_, name) -> name.startsWith(FILE_PREFIX));
        for (File file : files == null ? new File[0] : files) {
            long modifiedAtMs = file.lastModified();
            if (modifiedAtMs < System.currentTimeMillis() - MIN_ORPHAN_AGE_MS) {
                file.delete();
            }
        }
    }

    static Path getPath(long id) {
        return DIRECTORY.resolve(FILE_PREFIX.concat(Long.toHexString(id)));
    }

    public boolean canHold(int byteCount) {
        return byteCount <= buffer.capacity();
    }

    public void writeRequest(List<Slice> parts) {
        buffer.clear();
        for (Slice part : parts) {
            buffer.put(part.array(), part.offset(), part.length());
        }
    }

    /** Fills {@code target} up to its limit. */
    void readRequest(ByteBuffer target) {
        target.put(0, buffer.clear(), 0, target.limit());
    }

    @Override
    public void close() {
        arena.close();
        getPath(id).toFile().delete();
    }
}
