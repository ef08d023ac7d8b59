package io.postrider.protocol.topology;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.Limits;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An immutable copy of the catalog's nodes and shards, which event loops may share. */
public final class TopologySnapshot {
    public static final TopologySnapshot EMPTY = new TopologySnapshot(0, Limits.DEFAULT);

    private final long version;
    private final Limits limits;
    private final Map<Long, Versioned<Topology.NodeEntry>> nodes = new LinkedHashMap<>();
    private final Map<Integer, Versioned<Topology.ShardEntry>> shards = new LinkedHashMap<>();

    private TopologySnapshot(long version, Limits limits) {
        this.version = version;
        this.limits = limits;
    }

    /** Applies {@code changes}, which must start at or before this version. Returns this snapshot if it is as new. */
    public TopologySnapshot merge(Topology changes) {
        if (changes.version() <= version) {
            return this;
        }
        TopologySnapshot merged = new TopologySnapshot(changes.version(), changes.limits());
        merged.nodes.putAll(nodes);
        merged.shards.putAll(shards);
        changes.nodes().forEach(node -> merged.nodes.put(node.info().id(), new Versioned<>(node, merged.version)));
        changes.shards()
                .forEach(shard ->
                        merged.shards.put(shard.membership().shardId(), new Versioned<>(shard, merged.version)));
        return merged;
    }

    /** Returns at least the entries that changed after {@code afterVersion}. */
    public Topology listChanges(long afterVersion) {
        return new Topology(version, limits, listEntries(nodes, afterVersion), listEntries(shards, afterVersion));
    }

    public long getVersion() {
        return version;
    }

    public Limits getLimits() {
        return limits;
    }

    public int getNodeCount() {
        return nodes.size();
    }

    public List<Topology.NodeEntry> getNodes() {
        return listEntries(nodes, 0);
    }

    /** Returns the primary nodes, then the secondary ones. Each {@code orderKey} gives its own order, which other nodes' changes keep. */
    public List<NodeInfo> listActiveNodes(long orderKey) {
        return getNodes().stream()
                .filter(node -> node.state() == Topology.NodeState.ACTIVE)
                .map(Topology.NodeEntry::info)
                .sorted(Comparator.comparing(NodeInfo::isSecondary)
                        .thenComparingLong(node -> HashCommon.murmurHash3(node.id() ^ orderKey)))
                .toList();
    }

    public List<Topology.ShardEntry> getShards() {
        return listEntries(shards, 0);
    }

    public Topology.@Nullable NodeEntry getNode(long nodeId) {
        Versioned<Topology.NodeEntry> node = nodes.get(nodeId);
        return node == null ? null : node.entry();
    }

    public Topology.@Nullable ShardEntry getShard(int shardId) {
        Versioned<Topology.ShardEntry> shard = shards.get(shardId);
        return shard == null ? null : shard.entry();
    }

    private static <T> List<T> listEntries(Map<?, Versioned<T>> entries, long afterVersion) {
        return entries.values().stream()
                .filter(entry -> entry.version() > afterVersion)
                .map(Versioned::entry)
                .toList();
    }

    /** An entry that last changed at or before {@code version}. */
    private record Versioned<T>(T entry, long version) {}

    public @Nullable NodeInfo findPreferredLeader(int shardId) {
        Topology.ShardEntry shard = getShard(shardId);
        Topology.NodeEntry node = shard == null ? null : getNode(shard.preferredLeaderId());
        return node == null ? null : node.info();
    }
}
