package io.postrider.replication.store;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.topology.Membership;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * For each node that has had a replica of a shard, the number of the one copy of its data directory that may act for
 * it. A replica takes a higher number whenever it recovers. See journal/bugs/copied-directories.md.
 *
 * @param entries ordered by node id
 */
public record Incarnations(List<Entry> entries) {
    public static final Incarnations EMPTY = new Incarnations(List.of());

    /** The highest known incarnation of one node. */
    public record Entry(long nodeId, long number) {}

    /** Returns 0 for a node without an entry. */
    public long getNumber(long nodeId) {
        for (Entry entry : entries) {
            if (entry.nodeId() == nodeId) {
                return entry.number();
            }
        }
        return 0;
    }

    /** Returns the higher number for each node, as this object if {@code other} raises none. */
    public Incarnations mergeWith(Incarnations other) {
        Incarnations merged = this;
        for (Entry entry : other.entries) {
            if (entry.number() > merged.getNumber(entry.nodeId())) {
                merged = merged.withNumber(entry.nodeId(), entry.number());
            }
        }
        return merged;
    }

    public Incarnations withNumber(long nodeId, long number) {
        return new Incarnations(Stream.concat(
                        entries.stream().filter(entry -> entry.nodeId() != nodeId),
                        Stream.of(new Entry(nodeId, number)))
                .sorted(Comparator.comparingLong(Entry::nodeId))
                .toList());
    }

    Incarnations selectMembers(Membership membership) {
        List<Long> memberIds = NodeInfo.listIds(membership.listMembers());
        return new Incarnations(entries.stream()
                .filter(entry -> memberIds.contains(entry.nodeId()))
                .toList());
    }
}
