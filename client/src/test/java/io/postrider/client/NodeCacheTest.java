package io.postrider.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.transport.Addresses;
import io.postrider.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeCacheTest {
    private static final List<NodeInfo> NODES = Stream.of("lab-7:7400", "[fd00::1]:7401")
            .map(Addresses::parseAnyNode)
            .toList();

    private final ClusterFile cluster = createCluster("a");

    @TempDir
    private Path directory;

    @Test
    void nextProcessOfTheSameClusterFileReadsTheNodes() {
        saveNodes(directory, NODES);

        assertThat(new NodeCache(directory, cluster).listNodes()).isEqualTo(NODES);
        assertThat(new NodeCache(directory, createCluster("b")).listNodes()).isEmpty();
        assertThat(new NodeCache(directory, cluster.withSeeds(List.of("other"))).listNodes())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\0\0\0", "lab-7:99999", "lab-7:\n\u00ff\u00fe", "{\"a\": 1}"})
    void corruptFileIsIgnoredAndReplaced(String content) throws IOException {
        saveNodes(directory, NODES);
        try (Stream<Path> files = Files.list(directory)) {
            Files.writeString(files.findFirst().orElseThrow(), content);
        }
        assertThat(new NodeCache(directory, cluster).listNodes()).isEmpty();

        saveNodes(directory, NODES);

        assertThat(new NodeCache(directory, cluster).listNodes()).isEqualTo(NODES);
    }

    @Test
    void unwritableDirectoryIsIgnored() throws IOException {
        Path unwritable = Files.createFile(directory.resolve("file")).resolve("cache");

        saveNodes(unwritable, NODES);

        assertThat(new NodeCache(unwritable, cluster).listNodes()).isEmpty();
    }

    @Test
    void concurrentWritersLeaveAWholeList() {
        saveNodes(directory, NODES);
        IntStream.range(0, 40).parallel().forEach(index -> {
            saveNodes(directory, index % 2 == 0 ? NODES : NODES.reversed());
            assertThat(new NodeCache(directory, cluster).listNodes()).isIn(List.of(NODES, NODES.reversed()));
        });
    }

    private void saveNodes(Path cacheDirectory, List<NodeInfo> nodes) {
        NodeCache cache = new NodeCache(cacheDirectory, cluster);
        cache.saveNodes(nodes);
        cache.getLastWrite().join();
    }

    private static ClusterFile createCluster(String clusterId) {
        return new ClusterFile(
                clusterId,
                Role.DEVICE,
                List.of("seed"),
                Map.of(),
                "",
                "",
                "",
                Limits.DEFAULT,
                false,
                FailureDomain.MACHINE);
    }
}
