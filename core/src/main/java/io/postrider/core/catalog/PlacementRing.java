package io.postrider.core.catalog;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Orders failure domains by region, site and machine, and places a node's followers on the domains that come after its
 * own: first around its site, then around its region, then around the cluster.
 *
 * <p>Each domain therefore follows only a few predecessors, and a joining machine changes only their followers.
 */
final class PlacementRing {
    private final FailureDomain failureDomain;
    private final Map<Long, Position> positions = new HashMap<>();
    private final List<NodeInfo> hosts;

    private record CellKey(String region, String site, String machine) {}

    /** The hosts of one failure domain, and the rings that contain it, from the smallest to the largest. */
    private static final class Cell {
        final List<NodeInfo> nodes = new ArrayList<>();
        final List<RingSlot> slots = new ArrayList<>();

        void appendTo(List<Cell> ring) {
            slots.add(new RingSlot(ring, ring.size()));
            ring.add(this);
        }
    }

    private record RingSlot(List<Cell> ring, int index) {}

    private record Position(Cell cell, int nodeIndex) {}

    /**
     * @param nodes in the order of joining, so that a new node does not shift the others within their cell
     * @param isLegacy whether to repeat the placement of format 3, which used the first machines of other sites
     */
    PlacementRing(List<Topology.NodeEntry> nodes, FailureDomain failureDomain, boolean isLegacy) {
        this.failureDomain = failureDomain;
        hosts = selectHosts(nodes, failureDomain);
        Set<Long> hostIds = new HashSet<>(NodeInfo.listIds(hosts));
        Map<CellKey, Cell> cells = new TreeMap<>(Comparator.comparing(CellKey::region)
                .thenComparing(CellKey::site)
                .thenComparing(CellKey::machine));
        for (Topology.NodeEntry entry : nodes) {
            NodeInfo node = entry.info();
            CellKey key =
                    new CellKey(node.region(), node.site(), failureDomain == FailureDomain.SITE ? "" : node.machine());
            Cell cell = cells.computeIfAbsent(key, _ -> new Cell());
            positions.put(node.id(), new Position(cell, cell.nodes.size()));
            if (hostIds.contains(node.id())) {
                cell.nodes.add(node);
            }
        }
        Map<String, List<Cell>> siteRings = new HashMap<>();
        Map<String, List<Cell>> regionRings = new HashMap<>();
        List<Cell> clusterRing = new ArrayList<>();
        cells.forEach((key, cell) -> cell.appendTo(siteRings.computeIfAbsent(key.site(), _ -> new ArrayList<>())));
        // Other sites' replicas go to a site's last machines, because its first ones more often run clients and seeds.
        Map<CellKey, Cell> reversedCells = new TreeMap<>(Comparator.comparing(CellKey::region)
                .thenComparing(CellKey::site)
                .thenComparing(CellKey::machine, Comparator.reverseOrder()));
        reversedCells.putAll(cells);
        (isLegacy ? cells : reversedCells).forEach((key, cell) -> {
            cell.appendTo(regionRings.computeIfAbsent(key.region(), _ -> new ArrayList<>()));
            cell.appendTo(clusterRing);
        });
    }

    private static List<NodeInfo> selectHosts(List<Topology.NodeEntry> nodes, FailureDomain failureDomain) {
        List<NodeInfo> active = nodes.stream()
                .filter(entry -> entry.state() == Topology.NodeState.ACTIVE)
                .map(Topology.NodeEntry::info)
                .toList();
        List<NodeInfo> primaries =
                active.stream().filter(node -> !node.isSecondary()).toList();
        List<NodeInfo> independent = failureDomain.selectIndependent(primaries);
        return independent.size() == Membership.REPLICA_COUNT
                ? primaries
                : active.stream()
                        .filter(node -> !node.isSecondary() || failureDomain.isIndependent(node, independent))
                        .toList();
    }

    /**
     * Returns the nodes that may hold replicas of shards that they do not own: the active primary nodes, and secondary nodes
     * only if a shard needs their failure domains.
     */
    List<NodeInfo> getHosts() {
        return hosts;
    }

    /** Extends {@code initial} with the hosts nearest to {@code origin}, up to {@code count} failure domains. */
    List<NodeInfo> selectNearest(NodeInfo origin, List<NodeInfo> initial, int count) {
        List<NodeInfo> selected = new ArrayList<>(initial);
        Position position = Objects.requireNonNull(positions.get(origin.id()));
        for (RingSlot slot : position.cell().slots) {
            List<Cell> ring = slot.ring();
            for (int distance = 0; distance < ring.size() && selected.size() < count; distance++) {
                selectNode(ring.get((slot.index() + distance) % ring.size()).nodes, position.nodeIndex(), selected);
            }
        }
        return selected;
    }

    private void selectNode(List<NodeInfo> nodes, int firstIndex, List<NodeInfo> selected) {
        for (int offset = 0; offset < nodes.size(); offset++) {
            NodeInfo node = nodes.get((firstIndex + offset) % nodes.size());
            if (failureDomain.isIndependent(node, selected)) {
                selected.add(node);
                return;
            }
        }
    }
}
