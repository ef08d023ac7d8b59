package io.postrider.server.node.config;

import io.postrider.core.policy.RequestValidator;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ProcessInfo;
import io.postrider.protocol.topology.FailureDomain;
import java.util.List;
import java.util.function.Supplier;

/**
 * What a node is told when it starts.
 *
 * @param seeds addresses with node id 0; every node of a cluster must have the same set
 * @param load gives any thread the recent load of the node's machine
 */
public record NodeConfig(
        NodeInfo node,
        ProcessInfo process,
        List<NodeInfo> seeds,
        FailureDomain failureDomain,
        RequestValidator validator,
        NodeSettings settings,
        Supplier<MachineLoad> load) {}
