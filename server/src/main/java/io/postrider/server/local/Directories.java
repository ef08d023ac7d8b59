package io.postrider.server.local;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.stream.Stream;

/** Operations on whole directory trees. */
public final class Directories {
    private Directories() {}

    /** Returns the total size of the files, which may be changing meanwhile. */
    public static long measureBytes(File directory) {
        File[] children = directory.listFiles();
        return children == null
                ? directory.length()
                : Arrays.stream(children).mapToLong(Directories::measureBytes).sum();
    }

    /** Copies {@code source} to {@code destination}, which must not exist. */
    public static void copyTree(Path source, Path destination) {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, destination.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public static void deleteTree(Path directory) {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.toList().reversed()) {
                Files.delete(path);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
