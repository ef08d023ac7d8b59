package io.postrider.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EngineCacheTest {
    @Test
    void cacheNeedsAnExistingDirectoryAsItsAncestor(@TempDir Path home) throws IOException {
        assertThat(EngineCache.canCreateFiles(home.resolve(".cache/engine"))).isTrue();
        assertThat(EngineCache.canCreateFiles(
                        Files.createFile(home.resolve("file")).resolve(".cache")))
                .isFalse();
        // The JDK's user.home for a user id without a name.
        assertThat(EngineCache.canCreateFiles(Path.of("?", ".cache"))).isFalse();
    }
}
