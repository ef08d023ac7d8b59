package io.postrider.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.heap.HeapBudget;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeapUsageFileTest {
    @Test
    void restartedNodeAssumesItsLastUsageUntilItServes(@TempDir Path directory) {
        new HeapUsageFile(directory, new HeapBudget(1000, () -> 700)).updateFile(true);

        HeapBudget restarted = new HeapBudget(1000, () -> 10);
        HeapUsageFile file = new HeapUsageFile(directory, restarted);
        file.updateFile(false);
        assertThat(restarted.getUsedBytes()).isEqualTo(700);

        file.updateFile(true);
        assertThat(restarted.getUsedBytes()).isEqualTo(10);
        var _ = new HeapUsageFile(directory, restarted);
        assertThat(restarted.getUsedBytes()).isEqualTo(10);
    }
}
