package io.postrider.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.server.node.config.MachineLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuLoadTest {
    @TempDir
    Path directory;

    private long nowMs;
    private long ownTimeMs;

    @Test
    void measuresOnlyTheAllowedCpus() throws IOException {
        Files.createDirectory(directory.resolve("self"));
        Files.writeString(directory.resolve("self/status"), "Cpus_allowed:\td\nCpus_allowed_list:\t0,2-3\n");
        writeIdleTicks(1000, 1000, 1000, 1000);
        CpuLoad load = new CpuLoad(directory, () -> nowMs * 1_000_000, () -> ownTimeMs * 1_000_000);
        nowMs = 1000;
        writeIdleTicks(1010, 1100, 1020, 1045);
        load.takeSample();
        assertThat(load.getLoad().busyPercent()).isEqualTo(75);
        nowMs = 1500;
        writeIdleTicks(1030, 1100, 1040, 1065);
        load.takeSample();
        assertThat(load.getLoad().busyPercent()).isEqualTo(70);
    }

    @Test
    void attributesTheLoadOnlyFromTwoSamplesOfTheSameProcesses() throws IOException {
        Files.createDirectory(directory.resolve("self"));
        Files.writeString(directory.resolve("self/status"), "Cpus_allowed_list:\t0-1\n");
        writeIdleTicks(1000, 1000);
        CpuLoad load = new CpuLoad(directory, () -> nowMs * 1_000_000, () -> ownTimeMs * 1_000_000);
        // The samples are 0, 70, 50, 0 and 90. The mean restarts at the second, because the machine is saturated.
        assertThat(sampleLoad(load, 5000)).isEqualTo(createSaturatedLoad(100, 0));
        assertThat(sampleLoad(load, 6200)).isEqualTo(createSaturatedLoad(100, 70));
        assertThat(sampleLoad(load, 8200)).isEqualTo(createSaturatedLoad(100, 60));
        assertThat(sampleLoad(load, 7000)).isEqualTo(createSaturatedLoad(100, 40));
        assertThat(sampleLoad(load, 7400)).isEqualTo(createSaturatedLoad(100, 53));
    }

    @Test
    void reportsSaturationAtOnceAndRestartsTheMeansOneSampleLater() throws IOException {
        Files.createDirectory(directory.resolve("self"));
        Files.writeString(directory.resolve("self/status"), "Cpus_allowed_list:\t0\n");
        writeIdleTicks(1000);
        CpuLoad load = new CpuLoad(directory, () -> nowMs * 1_000_000, () -> ownTimeMs * 1_000_000);
        for (int count = 1; count <= 10; count++) {
            writeIdleTicks(1000 + 180 * count);
            assertThat(sampleLoad(load, 0)).isEqualTo(new MachineLoad(10, 0));
        }
        assertThat(sampleLoad(load, 600)).isEqualTo(createSaturatedLoad(28, 0));
        assertThat(load.getLoad().getReportedPercent()).isEqualTo(MachineLoad.SATURATED_PERCENT);
        assertThat(sampleLoad(load, 1200)).isEqualTo(createSaturatedLoad(100, 70));
    }

    @ParameterizedTest
    @CsvSource({"0, 30", "10, 90"})
    void countsNiceTimeAsIdleOnlyAtNormalPriority(int niceValue, int expectedPercent) throws IOException {
        Files.createDirectory(directory.resolve("self"));
        Files.writeString(directory.resolve("self/status"), "Cpus_allowed_list:\t0\n");
        Files.writeString(
                directory.resolve("self/stat"),
                "7 (a (b) c) S 1 7 7 0 -1 0 0 0 0 0 5 5 0 0 20 " + niceValue + " 9 0\n");
        Files.writeString(directory.resolve("stat"), "cpu0 0 100 0 100 0 0 0 0 0 0\n");
        CpuLoad load = new CpuLoad(directory, () -> nowMs * 1_000_000, () -> ownTimeMs * 1_000_000);
        Files.writeString(directory.resolve("stat"), "cpu0 60 220 0 120 0 0 0 0 0 0\n");
        assertThat(sampleLoad(load, 0).busyPercent()).isEqualTo(expectedPercent);
    }

    @Test
    void measuresTheTimeThatTheHostTook() throws IOException {
        Files.createDirectory(directory.resolve("self"));
        Files.writeString(directory.resolve("self/status"), "Cpus_allowed_list:\t0\n");
        Files.writeString(directory.resolve("stat"), "cpu0 0 0 0 100 0 0 0 500 0 0\n");
        CpuLoad load = new CpuLoad(directory, () -> nowMs * 1_000_000, () -> ownTimeMs * 1_000_000);
        Files.writeString(directory.resolve("stat"), "cpu0 60 0 0 200 0 0 0 540 0 0\n");
        assertThat(sampleLoad(load, 0)).isEqualTo(new MachineLoad(50, 0, 20, 0, false, false));
    }

    @Test
    void reportsNoLoadWithoutProcFiles() {
        CpuLoad load = new CpuLoad(directory, () -> nowMs * 1_000_000, () -> ownTimeMs * 1_000_000);
        assertThat(sampleLoad(load, 0)).isEqualTo(MachineLoad.IDLE);
    }

    private static MachineLoad createSaturatedLoad(int busyPercent, int foreignPercent) {
        return new MachineLoad(busyPercent, foreignPercent, 0, 0, false, true);
    }

    private MachineLoad sampleLoad(CpuLoad load, long newOwnTimeMs) {
        nowMs += 2000;
        ownTimeMs = newOwnTimeMs;
        load.takeSample();
        return load.getLoad();
    }

    private void writeIdleTicks(int... tickCounts) throws IOException {
        StringBuilder text = new StringBuilder("cpu  4 0 4 9999 28 0 0 0 0 0\n");
        for (int index = 0; index < tickCounts.length; index++) {
            text.append("cpu" + index + " 1 0 1 " + tickCounts[index] + " 7 0 0 0 0 0\n");
        }
        Files.writeString(directory.resolve("stat"), text + "intr 5\n");
    }
}
