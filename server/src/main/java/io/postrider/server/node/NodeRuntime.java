package io.postrider.server.node;

import io.postrider.core.heap.CatchUpOrder;
import io.postrider.protocol.cluster.NodeReport;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.topology.Assignment;
import io.postrider.protocol.topology.Topology;
import io.postrider.server.node.agent.AbandonmentFence;
import io.postrider.server.node.agent.NodeAgent;
import io.postrider.server.node.config.LoopEnvironment;
import io.postrider.server.node.config.NodeConfig;
import io.postrider.server.node.config.ServiceFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node without its threads, sockets and files, so that the process and the simulator run the same code.
 *
 * <p>Shard S lives on loop S mod loopCount. Loop 0 also runs the {@link NodeAgent}. The public methods may be called
 * from any thread, after {@link #start}.
 */
public final class NodeRuntime {
    private final NodeConfig config;
    private final ServiceFactory factory;
    private final List<LoopEnvironment> environments;
    private final NodeLoops loops;
    private volatile @Nullable NodeAgent agent;

    public NodeRuntime(NodeConfig config, List<LoopEnvironment> environments, ServiceFactory factory) {
        if (environments.size() != config.node().loopCount()) {
            throw new IllegalArgumentException("environments has " + environments.size()
                    + " elements, but loopCount is " + config.node().loopCount());
        }
        if (config.seeds().isEmpty()) {
            throw new IllegalArgumentException("seeds is empty");
        }
        this.config = config;
        this.factory = factory;
        this.environments = List.copyOf(environments);
        loops = new NodeLoops(environments.stream().map(LoopEnvironment::loop).toList());
    }

    /** {@code onFatalError} runs on a loop whose disk has failed. The process should then exit. */
    public void start(Consumer<IOException> onFatalError) {
        loops.executeOnFirst(() -> {
            AbandonmentFence fence = new AbandonmentFence(config.node(), onFatalError);
            List<LoopEnvironment> fenced =
                    environments.stream().map(fence::wrapEnvironment).toList();
            NodeAgent newAgent;
            try {
                newAgent = new NodeAgent(config, fenced.getFirst(), loops, fence);
            } catch (UncheckedIOException exception) {
                onFatalError.accept(Objects.requireNonNull(exception.getCause()));
                return;
            }
            CatchUpOrder order = fenced.getFirst().pages().getHeapBudget().catchUpOrder;
            order.addOpeningStores(fenced.size());
            loops.openLoops(
                    index -> {
                        NodeLoop loop = NodeLoop.open(newAgent, index, fenced.get(index), factory, onFatalError);
                        order.addOpeningStores(-1);
                        return loop;
                    },
                    onFatalError);
            newAgent.start();
            agent = newAgent;
        });
    }

    /** Transfers all leaderships and accepts no new transfer. {@code onDone} runs on a loop within about 3 s. */
    public void handOver(Runnable onDone) {
        loops.executeOnFirst(() -> loops.<Boolean>gatherResults(
                (loop, callback) -> loop.handOver(() -> callback.accept(true)), _ -> onDone.run()));
    }

    /** Returns whether the node has joined a cluster, has its own shards, and each of its replicas keeps up with a leader. */
    public boolean isServing() {
        return getWaitReason().isEmpty();
    }

    /** Returns whether a load balancer should send devices to this node. */
    public boolean isReady() {
        return isServing() && isMember();
    }

    /** Returns why the node is not serving, or an empty string. */
    public String getWaitReason() {
        NodeAgent current = agent;
        String reason = current == null ? "starting" : current.getWaitReason();
        return reason.isEmpty() ? loops.getWaitReason() : reason;
    }

    /** Reports the local replicas. {@code callback} runs on loop 0. */
    public void collectReport(Consumer<NodeReport> callback) {
        loops.executeOnFirst(() -> Objects.requireNonNull(agent).collectReport(true, false, callback));
    }

    /** Returns null if this node may serve {@code principal}. A node outside the cluster does not learn of revocations. */
    public @Nullable Failure checkRevocation(Principal principal) {
        NodeAgent current = agent;
        if (current == null || !isMember()) {
            return new Failure(ErrorCode.UNAVAILABLE, "this node is not a member of the cluster");
        }
        return current.getRevocations().checkToken(principal);
    }

    private boolean isMember() {
        NodeAgent current = agent;
        Assignment assignment =
                current == null ? null : current.getRegistration().getAssignment();
        return assignment != null && assignment.entry().state() != Topology.NodeState.RETIRED;
    }
}
