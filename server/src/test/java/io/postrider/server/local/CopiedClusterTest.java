package io.postrider.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.protocol.runtime.Role;
import io.postrider.server.process.MachineShare;
import io.postrider.server.process.NodeOptions;
import io.postrider.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Processes that start on a copy of a running cluster's directory exit, and leave the original running. */
class CopiedClusterTest {
    @TempDir
    Path directory;

    @Test
    void copyIsRefusedAtTheSameAndAtAnotherAddress() throws IOException {
        Path originalDirectory = directory.resolve("original");
        Path copyDirectory = directory.resolve("copy");
        try (LocalCluster original = LocalCluster.start(new LocalClusterOptions(originalDirectory))) {
            copyIdentities(originalDirectory, copyDirectory);
            assertThatThrownBy(() -> LocalCluster.start(new LocalClusterOptions(copyDirectory))
                            .close())
                    .hasMessageContainingAll("has exited", "in use");

            LocalNode node = LocalCluster.open(copyDirectory).listNodes().getFirst();
            NodeController controller = startAtAnotherAddress(copyDirectory, node);
            ProcessHandle process = controller.findProcess().orElseThrow();
            try {
                assertThat(process.onExit()).succeedsWithin(Duration.ofMinutes(1));
            } finally {
                process.destroyForcibly();
            }
            assertThat(controller.getLogFile()).content().contains("is a copy of node-", node.getAddress());
            original.waitUntilServing();
        }
    }

    @Test
    void supersededOriginalDoesNotStartAgain() throws IOException {
        Path originalDirectory = directory.resolve("original");
        Path copyDirectory = directory.resolve("copy");
        try (LocalCluster original = LocalCluster.start(new LocalClusterOptions(originalDirectory))) {
            ProcessHandle process =
                    original.findProcess(original.listNodes().getFirst()).orElseThrow();
            copyIdentities(originalDirectory, copyDirectory);
            LocalNode node = LocalCluster.open(copyDirectory).listNodes().getFirst();
            // The copy then cannot find its original, as in a partition.
            Files.delete(node.dataDirectory().resolve("address.json"));
            ProcessHandle copy =
                    startAtAnotherAddress(copyDirectory, node).findProcess().orElseThrow();
            try {
                assertThat(process.onExit()).succeedsWithin(Duration.ofMinutes(2));
                assertThatThrownBy(() -> {
                            original.restartMachine(0);
                            original.waitUntilServing();
                        })
                        .hasMessageContainingAll("another process has started", "superseded");
                assertThat(copy.isAlive()).isTrue();
            } finally {
                copy.destroyForcibly();
                copy.onExit().join();
            }
        }
    }

    /** Omits the logs, which change during the copy. */
    private static void copyIdentities(Path source, Path destination) throws IOException {
        try (Stream<Path> paths = Files.walk(source, 3)) {
            for (Path path :
                    paths.filter(file -> file.toString().endsWith(".json")).toList()) {
                Path target = destination.resolve(source.relativize(path));
                Files.createDirectories(target.getParent());
                Files.copy(path, target);
            }
        }
    }

    private static NodeController startAtAnotherAddress(Path clusterDirectory, LocalNode node) throws IOException {
        Path nodeFile = ClusterFile.getRoleFile(clusterDirectory, Role.NODE);
        String address = "127.0.0.2:" + node.port();
        NodeController controller = new NodeController(clusterDirectory, node);
        NodeOptions options = new NodeOptions(
                nodeFile.toString(),
                node.dataDirectory().toString(),
                ClusterFile.read(nodeFile).seeds(),
                Map.of(),
                address,
                address,
                "region-0",
                node.site(),
                node.machine(),
                "");
        controller.startIfDown(options, MachineShare.divideMachine(1, 4), new LocalClusterOptions(clusterDirectory));
        return controller;
    }
}
