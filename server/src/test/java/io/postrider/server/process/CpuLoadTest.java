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

    @Test
    void measuresOnlyTheAllowedCpus() throws IOException {
        Files.createDirectory(directory.resolve("self"));
        Files.writeString(directory.resolve("self/status"), "Cpus_allowed:\td\nCpus_allowed_list:\t0,2-3\n");
        writeIdleTicks(1000, 1000, 1000, 1000);
        CpuLoad load = new CpuLoad(directory, () -> nowMs * 1_000_000);
        nowMs = 1000;
        writeIdleTicks(1010, 1100, 1020, 1045);
        load.takeSample();
        assertThat(load.getLoad().meanPercent()).isEqualTo(75);
        nowMs = 1500;
        writeIdleTicks(1030, 1100, 1040, 1065);
        load.takeSample();
        assertThat(load.getLoad().meanPercent()).isEqualTo(70);
    }

    @Test
    void reportsARiseAtOnceAndAFallGradually() throws IOException {
        Files.createDirectory(directory.resolve("self"));
        Files.writeString(directory.resolve("self/status"), "Cpus_allowed_list:\t0\n");
        writeIdleTicks(1000);
        CpuLoad load = new CpuLoad(directory, () -> nowMs * 1_000_000);
        for (int count = 1; count <= 10; count++) {
            writeIdleTicks(1000 + 180 * count);
            assertThat(sampleLoad(load)).isEqualTo(new MachineLoad(10));
        }
        assertThat(sampleLoad(load).getReportedPercent()).isEqualTo(100);
        writeIdleTicks(1000 + 180 * 11);
        assertThat(sampleLoad(load).getReportedPercent()).isEqualTo(24);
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
        CpuLoad load = new CpuLoad(directory, () -> nowMs * 1_000_000);
        Files.writeString(directory.resolve("stat"), "cpu0 60 220 0 120 0 0 0 0 0 0\n");
        assertThat(sampleLoad(load).meanPercent()).isEqualTo(expectedPercent);
    }

    @Test
    void measuresTheTimeThatTheHostTook() throws IOException {
        Files.createDirectory(directory.resolve("self"));
        Files.writeString(directory.resolve("self/status"), "Cpus_allowed_list:\t0\n");
        Files.writeString(directory.resolve("stat"), "cpu0 0 0 0 100 0 0 0 500 0 0\n");
        CpuLoad load = new CpuLoad(directory, () -> nowMs * 1_000_000);
        Files.writeString(directory.resolve("stat"), "cpu0 60 0 0 200 0 0 0 540 0 0\n");
        assertThat(sampleLoad(load)).isEqualTo(new MachineLoad(50, 50, 20, 0, false));
    }

    @ParameterizedTest
    @CsvSource({"10, 44, 27", "0, 44, 9", "20, 20, 7"})
    void reportsTheStealTimeOfAStarvedMachineWithoutSmoothing(int firstPercent, int secondPercent, int expectedPercent)
            throws IOException {
        Files.createDirectory(directory.resolve("self"));
        Files.writeString(directory.resolve("self/status"), "Cpus_allowed_list:\t0\n");
        writeStealTicks(0);
        CpuLoad load = new CpuLoad(directory, () -> nowMs * 1_000_000);
        for (int count = 0; count < 10; count++) {
            sampleLoad(load);
        }
        writeStealTicks(2 * firstPercent);
        sampleLoad(load);
        writeStealTicks(2 * (firstPercent + secondPercent));
        assertThat(sampleLoad(load).stealPercent()).isEqualTo(expectedPercent);
    }

    @Test
    void reportsNoLoadWithoutProcFiles() {
        CpuLoad load = new CpuLoad(directory, () -> nowMs * 1_000_000);
        assertThat(sampleLoad(load)).isEqualTo(MachineLoad.IDLE);
    }

    private MachineLoad sampleLoad(CpuLoad load) {
        nowMs += 2000;
        load.takeSample();
        return load.getLoad();
    }

    private void writeStealTicks(int tickCount) throws IOException {
        Files.writeString(directory.resolve("stat"), "cpu0 0 0 0 100 0 0 0 " + tickCount + " 0 0\n");
    }

    private void writeIdleTicks(int... tickCounts) throws IOException {
        StringBuilder text = new StringBuilder("cpu  4 0 4 9999 28 0 0 0 0 0\n");
        for (int index = 0; index < tickCounts.length; index++) {
            text.append("cpu" + index + " 1 0 1 " + tickCounts[index] + " 7 0 0 0 0 0\n");
        }
        Files.writeString(directory.resolve("stat"), text + "intr 5\n");
    }
}
