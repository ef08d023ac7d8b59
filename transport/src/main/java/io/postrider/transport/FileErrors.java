package io.postrider.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Describes file errors for users. For the most common ones the JDK's message is only a path, and the class is the cause. */
public final class FileErrors {
    private FileErrors() {}

    public static String describeFailure(IOException failure) {
        return switch (failure) {
            case NoSuchFileException missing -> missing.getFile() + " does not exist";
            case AccessDeniedException denied -> "permission denied for " + denied.getFile();
            // Only Files.createDirectories throws it: no caller creates a file exclusively.
            case FileAlreadyExistsException existing -> existing.getFile() + " is not a directory";
            case FileSystemException other when other.getReason() == null -> other.toString();
            default -> failure.getMessage() == null ? failure.toString() : failure.getMessage();
        };
    }

    public static UncheckedIOException createReadError(Path path, IOException cause) {
        String prefix = cause instanceof NoSuchFileException ? "" : "cannot read " + path + ": ";
        return new UncheckedIOException(prefix + describeFailure(cause), cause);
    }

    public static UncheckedIOException createWriteError(Path path, IOException cause) {
        return new UncheckedIOException("cannot write " + path + ": " + describeFailure(cause), cause);
    }
}
