package io.postrider.protocol.cluster;

import java.util.HexFormat;
import java.util.List;

/**
 * The identity, address and labels of a node.
 *
 * @param id a positive random number below 2^48, chosen when the data directory is created
 * @param loopCount the number of event loops, fixed when the data directory is created
 * @param isSecondary whether the node shares the core of a primary node. Placement avoids such a node, because a second busy
 *     log would split the core's batches. See journal/design/secondary-nodes.md.
 */
public record NodeInfo(
        long id,
        String host,
        int port,
        int loopCount,
        String region,
        String site,
        String machine,
        boolean isSecondary) {
    /** The catalog creates a shard for each loop in one log entry. */
    public static final int MAX_LOOP_COUNT = 256;

    public NodeInfo {
        if (port < 0 || port > 65_535) {
            throw new IllegalArgumentException("port " + port + " is not from 0 to 65535");
        }
        if (loopCount < 1 || loopCount > MAX_LOOP_COUNT) {
            throw new IllegalArgumentException("loopCount " + loopCount + " is not from 1 to " + MAX_LOOP_COUNT);
        }
    }

    /** Describes a primary node. */
    public NodeInfo(long id, String host, int port, int loopCount, String region, String site, String machine) {
        this(id, host, port, loopCount, region, site, machine, false);
    }

    public static List<Long> listIds(List<NodeInfo> nodes) {
        return nodes.stream().map(NodeInfo::id).toList();
    }

    /** Compares by id, because addresses in {@code nodes} may be stale. */
    public boolean isIn(List<NodeInfo> nodes) {
        for (NodeInfo node : nodes) {
            if (node.id == id) {
                return true;
            }
        }
        return false;
    }

    public int countInSameSite(List<NodeInfo> nodes) {
        int count = 0;
        for (NodeInfo node : nodes) {
            count += node.site.equals(site) ? 1 : 0;
        }
        return count;
    }

    /** Returns the index of the event loop that hosts this node's replica of {@code shardId}. */
    public int getLoopIndex(int shardId) {
        return Math.floorMod(shardId, loopCount);
    }

    /** Returns the id as users see it. */
    public String getName() {
        return "node-" + HexFormat.of().toHexDigits(id, 12);
    }
}
