package io.postrider.agent.follow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A regular file's directory entry at one moment.
 *
 * @param key the device and inode, which a later file can reuse
 * @param createdAtNs distinguishes such files, or is 0 if the file system may not record it
 */
record FileEntry(String path, String key, long createdAtNs, long size, long modifiedAtNs) {
    /** Returns null unless {@code path} is a regular file. It follows no link. */
    static @Nullable FileEntry read(Path path, boolean hasCreationTimes) throws IOException {
        try {
            BasicFileAttributes attributes =
                    Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
            if (!attributes.isRegularFile()) {
                return null;
            }
            return new FileEntry(
                    path.toString(),
                    String.valueOf(attributes.fileKey()),
                    hasCreationTimes || hasCreationTime(attributes)
                            ? attributes.creationTime().to(TimeUnit.NANOSECONDS)
                            : 0,
                    attributes.size(),
                    attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS));
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    /** Java reports the modification time in place of a missing creation time. */
    static boolean hasCreationTime(BasicFileAttributes attributes) {
        return !attributes.creationTime().equals(attributes.lastModifiedTime());
    }

    Path getPath() {
        return Path.of(path);
    }

    Path getDirectory() {
        return Objects.requireNonNull(getPath().getParent());
    }

    String getName() {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    boolean hasSameSizeAndTime(FileEntry other) {
        return size == other.size && modifiedAtNs == other.modifiedAtNs;
    }
}
