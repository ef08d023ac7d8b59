package io.postrider.replication.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatermarkFileTest {
    @TempDir
    Path parent;

    @Test
    void deletesOnlyOldUnlockedWatermarksWithoutADirectory() throws IOException {
        Path invisible = parent.resolve("invisible");
        Path orphan = createOldWatermark("orphan", invisible);
        Path stopped = createOldWatermark("stopped", parent);
        Path running = createOldWatermark("running", invisible);
        Path restarting = Files.write(createOldWatermark("restarting", invisible), new byte[16]);

        try (FileChannel channel = FileChannel.open(running)) {
            channel.lock(0, Long.MAX_VALUE, true);
            WatermarkFile.deleteOrphans(parent);
        }

        assertThat(orphan).doesNotExist();
        assertThat(parent.resolve("orphan.directory")).doesNotExist();
        assertThat(List.of(stopped, running, restarting)).allMatch(Files::exists);
    }

    private Path createOldWatermark(String name, Path directory) throws IOException {
        Files.createSymbolicLink(parent.resolve(name + ".directory"), directory);
        return Files.setLastModifiedTime(Files.write(parent.resolve(name), new byte[16]), FileTime.fromMillis(0));
    }
}
