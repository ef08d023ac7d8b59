package io.postrider.server.process;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import org.slf4j.LoggerFactory;

/** Bounds the file to which standard error is appended. Copying and truncating also covers the JVM's own output. */
final class LogRotation {
    static final long MAX_BYTES = 8 << 20;

    private LogRotation() {}

    static void rotateIfLarge(Path file) {
        if (file.toFile().length() <= MAX_BYTES) {
            return;
        }
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            try {
                Files.copy(file, Path.of(file + ".1"), StandardCopyOption.REPLACE_EXISTING);
            } finally {
                channel.truncate(0);
            }
        } catch (IOException exception) {
            LoggerFactory.getLogger(LogRotation.class).warn("Cannot rotate {}: {}", file, exception.toString());
        }
    }
}
