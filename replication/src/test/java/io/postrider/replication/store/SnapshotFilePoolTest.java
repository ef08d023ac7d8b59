package io.postrider.replication.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.replication.api.ReplicationSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotFilePoolTest {
    private static final int FILE_BYTES = 8 << 10;
    private StoreFixture fixture;
    private SnapshotFilePool pool;

    @BeforeEach
    void createSnapshotFile(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory, ReplicationSettings.TINY);
        pool = fixture.store.getSnapshotFiles();
        Files.write(directory.resolve("snapshot-old"), new byte[FILE_BYTES]);
    }

    @AfterEach
    void closeStore() throws IOException {
        fixture.close();
    }

    @Test
    void releasedFileIsReusedOnceForSimilarSize() throws IOException {
        releaseFile();
        pool.reuseFile("snapshot-small", FILE_BYTES / 3);
        pool.reuseFile("snapshot-large", FILE_BYTES * 3);
        pool.reuseFile("snapshot-similar", FILE_BYTES + 1);
        pool.reuseFile("snapshot-later", FILE_BYTES);
        assertThat(listSnapshotFiles()).containsExactly("snapshot-similar");
    }

    @Test
    void fileWithReaderIsNeverOverwritten() throws IOException {
        pool.onFileOpened("snapshot-old");
        pool.onFileOpened("snapshot-old");
        pool.onFileClosed("snapshot-old");
        releaseFile();
        pool.reuseFile("snapshot-new", FILE_BYTES);
        assertThat(listSnapshotFiles()).isEmpty();
    }

    @Test
    void fullDiskDeletesSpares() throws IOException {
        releaseFile();
        pool.onTick(false);
        assertThat(listSnapshotFiles()).hasSize(1);
        pool.onTick(true);
        assertThat(listSnapshotFiles()).isEmpty();
    }

    private void releaseFile() {
        pool.releaseFile("snapshot-old", FILE_BYTES, false);
        fixture.runTasks();
    }

    private List<String> listSnapshotFiles() throws IOException {
        fixture.runTasks();
        return fixture.disk.listFiles().stream()
                .filter(name -> name.startsWith("snapshot-"))
                .toList();
    }
}
