package io.postrider.protocol.cluster;

import java.util.List;

/** The nodes of one machine. Its state is {@code up}, {@code down} or {@code draining} if all agree, and otherwise {@code degraded}. */
public record MachineStatus(String name, String site, String state, int nodeCount, int upNodeCount, int mailboxCount) {
    static MachineStatus mergeNodes(List<NodeStatus> nodes) {
        NodeStatus first = nodes.getFirst();
        return new MachineStatus(
                first.info().machine(),
                first.info().site(),
                nodes.stream().allMatch(node -> node.state().equals(first.state())) ? first.state() : "degraded",
                nodes.size(),
                (int) nodes.stream().filter(NodeStatus::isUp).count(),
                nodes.stream().mapToInt(NodeStatus::mailboxCount).sum());
    }
}
