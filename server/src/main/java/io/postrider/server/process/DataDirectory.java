package io.postrider.server.process;

import io.postrider.replication.disk.FileDisk;
import io.postrider.transport.JsonFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;

/** The directory of one node, locked against other processes for as long as it is open. */
public final class DataDirectory implements Closeable {
    private static final String IDENTITY_FILE = "identity.json";
    private static final String LOCK_FILE = "lock";

    private final Path path;
    private final FileChannel lockChannel;
    private final Identity identity;

    /** Fixed when the directory is created. The format version of its file is that of the whole directory. */
    record Identity(String clusterId, long nodeId, int loopCount) {}

    /** Opens the directory, or creates it for a new node with {@code newLoopCount} loops. */
    DataDirectory(Path path, String clusterId, int newLoopCount) throws IOException {
        this.path = path;
        FileDisk.createDirectories(path);
        lockChannel = FileChannel.open(path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (lockChannel.tryLock() == null) {
                throw new IllegalStateException("data directory " + path + " is in use by another process");
            }
            identity = loadIdentity(path, clusterId, newLoopCount);
        } catch (IOException | RuntimeException exception) {
            lockChannel.close();
            throw exception;
        }
    }

    /** Returns whether another process has the directory open. */
    public static boolean isLocked(Path path) {
        try (FileChannel channel = FileChannel.open(path.resolve(LOCK_FILE), StandardOpenOption.WRITE)) {
            return channel.tryLock() == null;
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    Identity getIdentity() {
        return identity;
    }

    Path getPath() {
        return path;
    }

    Path getLoopDirectory(int loopIndex) {
        return resolveLoopDirectory(path, loopIndex);
    }

    /** Returns whether a node has run in {@code directory}. */
    static boolean hasLog(Path directory) {
        return Files.exists(resolveLoopDirectory(directory, 0));
    }

    private static Path resolveLoopDirectory(Path directory, int loopIndex) {
        return directory.resolve("loop-" + loopIndex);
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }

    private static Identity loadIdentity(Path path, String clusterId, int newLoopCount) {
        Path file = path.resolve(IDENTITY_FILE);
        if (!Files.exists(file)) {
            if (Files.exists(path.resolve("loop-0"))) {
                throw new IllegalStateException("data directory " + path + " has replicas but no " + IDENTITY_FILE
                        + "; restore that file, or empty the directory to join as a new node");
            }
            JsonFiles.writeFile(file, new Identity(clusterId, new SecureRandom().nextLong(1, 1L << 48), newLoopCount));
        }
        Identity identity = JsonFiles.readFile(file, Identity.class);
        if (!identity.clusterId().equals(clusterId)) {
            throw new IllegalStateException("data directory " + path + " belongs to cluster " + identity.clusterId()
                    + "; the cluster file is for cluster " + clusterId);
        }
        return identity;
    }
}
