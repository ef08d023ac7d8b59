package io.postrider.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.topology.FailureDomain;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Replicas replay from different snapshots, so a command of format 3 must place replicas as release 0.6.0 did. */
class Format3ReplayTest {
    /** The result of {@link #hashHistories} in a checkout of 0.6.0. */
    private static final int RELEASED_HASH = 1027506540;

    @Test
    void randomHistoriesHaveThePlacementOfTheRelease() {
        assertThat(hashHistories()).isEqualTo(RELEASED_HASH);
    }

    private static int hashHistories() {
        return IntStream.range(0, 200)
                .mapToObj(Format3ReplayTest::replayHistory)
                .map(Format3ReplayTest::hashPlacement)
                .toList()
                .hashCode();
    }

    private static CatalogState replayHistory(int seed) {
        Random random = new Random(seed * 7919L);
        CatalogFixture fixture = new CatalogFixture();
        int siteCount = random.nextInt(3, 12);
        int regionCount = random.nextInt(1, 5);
        List<NodeInfo> nodes = new ArrayList<>();
        for (int site = 0; site < 3; site++) {
            nodes.addAll(fixture.createSite("region-" + site % regionCount, "site-" + site, 1));
        }
        fixture.initializeCatalog(nodes, seed % 3 == 0 ? FailureDomain.SITE : FailureDomain.MACHINE);
        for (int remaining = random.nextInt(40); remaining > 0; remaining--) {
            int site = random.nextInt(siteCount);
            NodeInfo node = nodes.get(random.nextInt(nodes.size()));
            switch (random.nextInt(8)) {
                case 0 -> fixture.applyRequests(new ClusterRequest.DrainNodes(List.of(node.id())));
                case 1 -> fixture.joinNodes(List.of(fixture.createNode(node.region(), node.site(), node.machine())));
                case 2, 3 -> fixture.settleShards();
                default -> {
                    List<NodeInfo> added =
                            fixture.createSite("region-" + site % regionCount, "site-" + site, random.nextInt(1, 3));
                    nodes.addAll(added);
                    fixture.joinNodes(added);
                }
            }
        }
        return fixture.state;
    }

    private static int hashPlacement(CatalogState state) {
        return Objects.hash(
                state.listNodes().stream().map(NodeRecord::assignmentVersion).toList(),
                state.listShards().stream()
                        .map(shard -> List.of(
                                shard.shardId(),
                                shard.goal().ownerId(),
                                shard.goal().desiredIds(),
                                shard.goal().spareIds(),
                                shard.planVersion(),
                                shard.entryVersion()))
                        .toList());
    }
}
