package io.postrider.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeSetupTest {
    @TempDir
    Path directory;

    @Test
    void nodesWithFewCoresCopySurvivorsOnce() {
        assertThat(new MachineShare(2, 8L << 30).createJvmOptions(List.of(), false))
                .containsSubsequence("-XX:MaxTenuringThreshold=0", "-XX:MaxTenuringThreshold=1", "-XX:NewSize=128m")
                .doesNotContain("-XX:MaxGCPauseMillis=10");
        assertThat(new MachineShare(4, 16L << 30).createJvmOptions(List.of(), false))
                .contains("-XX:MaxTenuringThreshold=1", "-XX:NewSize=460m", "-XX:MaxGCPauseMillis=10");
    }

    @Test
    void dataDirectoryKeepsItsIdentity() throws IOException {
        assertThat(loadIdentity("a", 4)).isEqualTo(loadIdentity("a", 1));
        assertThatThrownBy(() -> loadIdentity("b", 1)).hasMessageContaining("belongs to cluster a");
    }

    @Test
    void dataDirectoryWithAnUnknownVersionOrWithoutIdentityIsRefused() throws IOException {
        Files.createDirectory(directory.resolve("loop-0"));
        assertThatThrownBy(() -> loadIdentity("a", 1)).hasMessageContaining("has replicas but no identity.json");
        Files.writeString(directory.resolve("identity.json"), "{\"formatVersion\": 7}");
        assertThatThrownBy(() -> loadIdentity("a", 1)).hasMessageContaining("has formatVersion 7");
    }

    @Test
    void sizesFollowTheShareOfTheMachine() {
        assertThat(List.of(1, 2, 4, 10, 64)).map(MachineShare::chooseLoopCount).containsExactly(1, 1, 4, 4, 8);
        assertThat(new MachineShare(1, 2L << 30).createJvmOptions(List.of(), false))
                .contains("-Xmx768m", "-XX:+UseSerialGC");
        assertThat(MachineShare.divideMachine(1, 2).createJvmOptions(List.of(), false))
                .contains("-XX:ActiveProcessorCount=1", "-XX:TieredStopAtLevel=1");
        assertThat(new MachineShare(1, 8L << 30).createJvmOptions(List.of(), false))
                .contains("-Xmx3072m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1")
                .doesNotContain("-XX:+UseG1GC");
        assertThat(new MachineShare(1, 8L << 30).createJvmOptions(List.of("-XX:+UseG1GC"), false))
                .doesNotContain("-XX:+UseSerialGC");
        assertThat(new MachineShare(4.0 / 3, 8L << 30).createJvmOptions(List.of(), false))
                .contains("-Xmx3072m", "-XX:+UseG1GC")
                .doesNotContain("-XX:TieredStopAtLevel=1");
        assertThat(new MachineShare(8, 8L << 30).createJvmOptions(List.of("-Xmx64m", "-XX:+UseZGC"), false))
                .filteredOn(option -> option.matches("-Xm.*|.*GC.*"))
                .containsExactly("-Xmx64m", "-XX:+UseZGC");
    }

    @Test
    void preTouchesHeapOnlyWithWholeCoreAndDefaultHeap() {
        MachineShare machine = new MachineShare(1, 4L << 30);
        String option = "-XX:+AlwaysPreTouch";
        assertThat(machine.computeNodeShare(0, 7).createJvmOptions(List.of(), false))
                .contains(option);
        assertThat(machine.computeNodeShare(1, 7).createJvmOptions(List.of(), false))
                .doesNotContain(option);
        assertThat(new MachineShare(0.5, 4L << 30).createJvmOptions(List.of(), false))
                .doesNotContain(option);
        assertThat(machine.createJvmOptions(List.of("-Xmx64m"), false)).doesNotContain(option, "-Xms128m");
    }

    @Test
    void compilerOfARestartedNodeHasAHigherPriority() {
        MachineShare share = new MachineShare(1, 4L << 30);
        assertThat(share.createJvmOptions(List.of(), false)).contains("-XX:CompilerThreadPriority=10");
        assertThat(share.createJvmOptions(List.of(), true)).contains("-XX:CompilerThreadPriority=5");
    }

    @Test
    void oneNodePerCoreIsPrimaryAndGetsMostOfTheMemory() {
        MachineShare machine = new MachineShare(2, 8L << 30);
        assertThat(List.of(0, 1, 2, 3))
                .map(index -> machine.computeNodeShare(index, 4))
                .containsExactly(
                        new MachineShare(1, 3840L << 20),
                        new MachineShare(1, 3840L << 20),
                        new MachineShare(0.5, 2L << 30, true),
                        new MachineShare(0.5, 2L << 30, true));
        assertThat(machine.computeNodeShare(0, 1)).isEqualTo(machine);
        assertThat(new MachineShare(0.4, 1L << 30).computeNodeShare(0, 2).isSecondary())
                .isFalse();
    }

    @Test
    void logContinuesAtTheStartAfterRotation() throws IOException {
        Path file = directory.resolve("node.log");
        try (FileOutputStream output = new FileOutputStream(file.toFile(), true)) {
            output.write(new byte[(int) LogRotation.MAX_BYTES + 1]);
            LogRotation.rotateIfLarge(file);
            output.write('x');
        }
        assertThat(file).hasContent("x");
        assertThat(directory.resolve("node.log.1")).hasSize(LogRotation.MAX_BYTES + 1);
    }

    private DataDirectory.Identity loadIdentity(String clusterId, int loopCount) throws IOException {
        try (DataDirectory opened = new DataDirectory(directory, clusterId, loopCount)) {
            return opened.getIdentity();
        }
    }
}
