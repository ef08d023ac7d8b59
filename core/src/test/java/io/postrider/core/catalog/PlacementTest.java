package io.postrider.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.topology.FailureDomain;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PlacementTest {
    private final CatalogFixture catalog = new CatalogFixture();

    @Property(seed = "1", tries = 60)
    void replicasAreIndependentAndNearest(@ForAll long seed, @ForAll FailureDomain domain) {
        SplittableRandom random = new SplittableRandom(seed);
        CatalogFixture fixture = new CatalogFixture();
        List<NodeInfo> nodes = new ArrayList<>();
        for (int site = 0; site < 8; site++) {
            for (NodeInfo node :
                    fixture.createSite("region-" + random.nextInt(4), "site-" + site, random.nextInt(1, 5))) {
                nodes.addAll(List.of(node, fixture.createNode(node.region(), node.site(), node.machine())));
            }
        }
        Collections.shuffle(nodes, random);
        fixture.startLeader();
        fixture.initializeCatalog(domain.selectIndependent(nodes), domain);
        nodes.forEach(node -> fixture.joinNodes(List.of(node)));

        assertThat(fixture.state.listShards())
                .allMatch(shard ->
                        domain.selectIndependent(fixture.listDesired(shard)).size() == 3);
        for (NodeInfo owner : nodes) {
            List<NodeInfo> replicas = fixture.listReplicaNodes(owner);
            assertThat(replicas.getFirst()).isEqualTo(owner);
            assertThat(fixture.listOwnedShardIds(owner))
                    .map(owner::getLoopIndex)
                    .containsExactlyInAnyOrder(0, 1);
            for (Function<NodeInfo, String> label :
                    List.<Function<NodeInfo, String>>of(NodeInfo::site, NodeInfo::region)) {
                Predicate<NodeInfo> isNear = node -> label.apply(node).equals(label.apply(owner));
                assertThat(replicas)
                        .filteredOn(isNear)
                        .hasSameSizeAs(domain.selectIndependent(
                                nodes.stream().filter(isNear).toList()));
            }
        }
    }

    @Property(seed = "1", tries = 200)
    void noSiteHasTheQuorumOfASystemShard(@ForAll long seed, @ForAll boolean isUpgraded) {
        SplittableRandom random = new SplittableRandom(seed);
        CatalogFixture fixture = new CatalogFixture();
        if (!isUpgraded) {
            fixture.startLeader();
        }
        List<NodeInfo> nodes = new ArrayList<>(fixture.createSite("region-0", "site-0", 3));
        fixture.initializeCatalog(nodes, FailureDomain.MACHINE);
        int capacity = 2;
        for (int site = random.nextInt(2, 7); site > 0; site--) {
            int machineCount = random.nextInt(1, 4);
            capacity += Math.min(2, machineCount);
            nodes.addAll(fixture.createSite("region-" + random.nextInt(3), "site-" + site, machineCount));
        }
        nodes.forEach(node -> fixture.joinNodes(List.of(node)));
        if (isUpgraded) {
            assertThat(fixture.state.listSystemShards())
                    .allMatch(shard -> fixture.listDesired(shard).size() == 3);
            fixture.startLeader();
        }

        int expectedCount = capacity >= 5 && nodes.size() >= 6 ? 5 : 3;
        for (ShardRecord shard : fixture.state.listSystemShards()) {
            List<NodeInfo> voters = fixture.listDesired(shard);
            assertThat(voters).map(NodeInfo::machine).hasSize(expectedCount).doesNotHaveDuplicates();
            assertThat(voters).allMatch(voter -> voter.countInSameSite(voters) <= expectedCount / 2);
        }
    }

    @Test
    void loadIsBalancedOverSitesOfOneToThreeMachines() {
        List<NodeInfo> nodes = joinSites(400);
        assertThat(nodes)
                .allSatisfy(node -> assertThat(catalog.state.listAssignedShards(node.id()))
                        .filteredOn(shard -> ShardIds.isDataShard(shard.shardId()))
                        .hasSizeBetween(node.loopCount(), 6 * node.loopCount()));
        List<NodeInfo> systemReplicas = catalog.state.listSystemShards().stream()
                .flatMap(shard -> catalog.listDesired(shard).stream())
                .toList();
        assertThat(systemReplicas).map(NodeInfo::machine).hasSize(45).doesNotHaveDuplicates();
    }

    @Test
    void noRegionHasTheQuorumOfADirectoryShard() {
        joinSites(32);
        for (ShardRecord shard : catalog.state.listSystemShards()) {
            Map<String, Long> countsByRegion = catalog.listDesired(shard).stream()
                    .collect(Collectors.groupingBy(NodeInfo::region, Collectors.counting()));
            if (shard.shardId() != ShardIds.CATALOG) {
                assertThat(countsByRegion.values()).containsExactlyInAnyOrder(2L, 2L, 1L);
            }
        }
    }

    @Test
    void joiningMachineChangesOnlyItsNeighbors() {
        joinSites(100);
        Map<Integer, List<Long>> before = new HashMap<>();
        catalog.state
                .listShards()
                .forEach(shard -> before.put(shard.shardId(), shard.goal().desiredIds()));
        catalog.joinNodes(catalog.createSite("region-2", "site-50", 1));
        before.entrySet()
                .removeIf(entry -> catalog.state
                        .findShard(entry.getKey())
                        .goal()
                        .desiredIds()
                        .equals(entry.getValue()));
        assertThat(before.keySet()).hasSizeBetween(1, 8).allMatch(ShardIds::isDataShard);
    }

    @Test
    void systemLeadersAreSpreadOverThreeMachines() {
        List<NodeInfo> founders = catalog.createSite("region", "site", 3);
        catalog.initializeCatalog(founders, FailureDomain.MACHINE);
        assertThat(founders)
                .allSatisfy(node -> assertThat(catalog.state.listSystemShards())
                        .filteredOn(
                                shard -> catalog.listDesired(shard).getFirst().equals(node))
                        .hasSize(3));
    }

    @Test
    void nodeThatBecomesSecondaryKeepsOnlyItsOwnShardsUntilItsMachineNeedsIt() {
        List<NodeInfo> founders = catalog.createSite("region", "site", 3);
        catalog.initializeCatalog(founders, FailureDomain.MACHINE);
        NodeInfo node = catalog.createNode("region", "site", founders.getFirst().machine());
        catalog.joinNodes(List.of(node));
        catalog.settleShards();
        assertThat(catalog.state.countReplicas(node.id())).isGreaterThan(node.loopCount());

        catalog.joinNodes(List.of(new NodeInfo(
                node.id(), node.host(), node.port(), node.loopCount(), "region", "site", node.machine(), true)));
        catalog.settleShards();
        assertThat(catalog.state.countReplicas(node.id())).isEqualTo(node.loopCount());
        assertThat(catalog.state.listShards())
                .noneMatch(shard -> shard.goal().spareIds().contains(node.id()));

        catalog.applyRequests(
                new ClusterRequest.DrainNodes(List.of(founders.getFirst().id())));
        assertThat(catalog.state.listShards())
                .allMatch(shard -> shard.goal().desiredIds().contains(node.id()));
    }

    private List<NodeInfo> joinSites(int siteCount) {
        List<NodeInfo> nodes = new ArrayList<>();
        for (int site = 0; site < siteCount; site++) {
            nodes.addAll(catalog.createSite("region-" + (site % 4), "site-" + site, 1 + site % 3));
        }
        catalog.startLeader();
        catalog.initializeCatalog(nodes.subList(0, 3), FailureDomain.MACHINE);
        catalog.joinNodes(nodes);
        return nodes;
    }
}
