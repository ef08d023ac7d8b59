package io.postrider.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuLoadTest {
    @TempDir
    Path directory;

    private long nowMs;

    @Test
    void measuresOnlyTheAllowedCpus() throws IOException {
        Files.createDirectory(directory.resolve("self"));
        Files.writeString(directory.resolve("self/status"), "Cpus_allowed:\td\nCpus_allowed_list:\t0,2-3\n");
        writeIdleTicks(1000, 1000, 1000, 1000);
        CpuLoad load = new CpuLoad(directory, () -> nowMs * 1_000_000);
        nowMs = 1000;
        writeIdleTicks(1010, 1100, 1020, 1045);
        assertThat(load.measureBusyPercent()).isEqualTo(75);
        nowMs = 1499;
        assertThat(load.measureBusyPercent()).isEqualTo(75);
        nowMs = 1500;
        assertThat(load.measureBusyPercent()).isEqualTo(83);
        for (nowMs = 2000; nowMs < 40_000; nowMs += 2000) {
            load.measureBusyPercent();
        }
        assertThat(load.measureBusyPercent()).isEqualTo(100);
    }

    @Test
    void reportsNoLoadWithoutProcFiles() {
        CpuLoad load = new CpuLoad(directory, () -> nowMs * 1_000_000);
        nowMs = 1000;
        assertThat(load.measureBusyPercent()).isZero();
    }

    private void writeIdleTicks(int... tickCounts) throws IOException {
        StringBuilder text = new StringBuilder("cpu  4 0 4 9999 28 0 0 0 0 0\n");
        for (int index = 0; index < tickCounts.length; index++) {
            text.append("cpu" + index + " 1 0 1 " + tickCounts[index] + " 7 0 0 0 0 0\n");
        }
        Files.writeString(directory.resolve("stat"), text + "intr 5\n");
    }
}
