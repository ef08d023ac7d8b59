package io.postrider.server.process;

import java.nio.file.Files;
import java.nio.file.Path;

/** GraalJS unpacks a native library to the user's cache directory, and interprets all handlers if it cannot. */
final class EngineCache {
    private static final String PROPERTY = "polyglot.engine.userResourceCache";

    private EngineCache() {}

    /** Selects the data directory for a user without a writable cache, such as a service's. Call it before GraalJS starts. */
    static void ensureWritable(Path dataDirectory) {
        String variable = System.getenv("XDG_CACHE_HOME");
        Path userCache = variable != null && variable.startsWith("/")
                ? Path.of(variable)
                : Path.of(System.getProperty("user.home"), ".cache");
        if (System.getProperty(PROPERTY) == null && !canCreateFiles(userCache.resolve("org.graalvm.polyglot"))) {
            System.setProperty(
                    PROPERTY,
                    dataDirectory.toAbsolutePath().resolve("engine-cache").toString());
        }
    }

    /** Returns whether {@code directory} is writable, or could be created. */
    static boolean canCreateFiles(Path directory) {
        Path existing = directory;
        while (existing != null && !Files.exists(existing)) {
            existing = existing.getParent();
        }
        return existing != null && Files.isDirectory(existing) && Files.isWritable(existing);
    }
}
