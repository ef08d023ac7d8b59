package io.postrider.server.node;

import io.postrider.protocol.cluster.Assignment;
import io.postrider.protocol.cluster.ClusterContact;
import io.postrider.protocol.cluster.Membership;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.NodeReport;
import io.postrider.protocol.cluster.ReportCollector;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.cluster.ShardPlan;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.routing.Router;
import io.postrider.protocol.routing.TopologySnapshot;
import io.postrider.protocol.routing.TopologySource;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Role;
import java.util.List;
import java.util.function.Consumer;

/**
 * The parts of a node that exist once per process. They run on loop 0; the {@code report} and {@code create} methods
 * and the getters may be called from any loop.
 */
final class NodeAgent {
    private final NodeConfig config;
    private final NodeLoops loops;
    private final Router router;
    private final CatalogClient catalog;
    private final AddressBook addresses;
    private final TopologyCache topology;
    private final ControllerCache controllers;
    private final Discovery discovery;
    private final Registration registration;

    NodeAgent(NodeConfig config, LoopEnvironment environment, NodeLoops loops) {
        this.config = config;
        this.loops = loops;
        topology = new TopologyCache(this, environment);
        router = createRouter(environment);
        catalog = new CatalogClient(this, router);
        addresses = new AddressBook(config.node(), router);
        controllers = new ControllerCache(catalog, environment);
        discovery = new Discovery(this, config, environment, router);
        registration = new Registration(this, config, environment);
    }

    void start() {
        discovery.start();
    }

    NodeConfig getConfig() {
        return config;
    }

    Router getRouter() {
        return router;
    }

    CatalogClient getCatalog() {
        return catalog;
    }

    AddressBook getAddresses() {
        return addresses;
    }

    TopologyCache getTopology() {
        return topology;
    }

    ControllerCache getControllers() {
        return controllers;
    }

    Discovery getDiscovery() {
        return discovery;
    }

    Registration getRegistration() {
        return registration;
    }

    String getWaitReason() {
        return discovery.getContact() == null ? discovery.getFormation().getWaitReason() : registration.getWaitReason();
    }

    Router createRouter(LoopEnvironment environment) {
        return new Router(
                environment.loop(),
                environment.network(),
                new TopologySource() {
                    @Override
                    public TopologySnapshot getSnapshot() {
                        return topology.getSnapshot();
                    }

                    @Override
                    public void refresh(Runnable onDone) {
                        loops.executeOnFirst(
                                () -> topology.refresh(() -> environment.loop().execute(onDone)));
                    }
                },
                config.node());
    }

    /** Starts a search for newer addresses of {@code nodes}. */
    void reportSilentNodes(List<NodeInfo> nodes) {
        loops.executeOnFirst(() -> discovery.addSilentNodes(nodes));
    }

    void reportCatalogMembership(Membership membership) {
        loops.executeOnFirst(() -> discovery.learnCatalog(membership));
    }

    void onClusterFound(ClusterContact contact) {
        for (int shardId = 0; shardId < ShardIds.FIRST_DATA_SHARD; shardId++) {
            Membership membership = contact.getInitialMembership(shardId);
            if (registration.getAssignment() == null) {
                loops.executeOnEach(loop -> loop.bootstrapShard(membership));
            }
        }
        registration.start();
    }

    void onAssignmentChanged(Assignment assignment) {
        topology.requireVersion(assignment.mirrorVersion());
        Membership catalogMembership = assignment.systemShards().getFirst();
        discovery.learnCatalog(catalogMembership);
        catalogMembership.voters().forEach(addresses::offerAddress);
        for (ShardPlan plan : assignment.plans()) {
            plan.membership().voters().forEach(addresses::offerAddress);
            plan.desired().forEach(addresses::offerAddress);
        }
        loops.executeOnEach(loop -> loop.applyAssignment(assignment));
    }

    /** Handles, on loop 0, a request that any loop received. */
    void submitRequest(ClusterRequest request, Role role, Consumer<Response> responder) {
        loops.executeOnFirst(() -> onRequest(request, role, responder));
    }

    private void onRequest(ClusterRequest request, Role role, Consumer<Response> responder) {
        switch (request) {
            case ClusterRequest.GetTopology get -> topology.serveClient(get.afterVersion(), role, responder);
            case ClusterRequest.GetCachedTopology get ->
                responder.accept(new ClusterResponse.TopologyChanges(topology.listChanges(get.afterVersion(), role)));
            case ClusterRequest.GetNodeReport get ->
                collectReport(get.isDetailed(), true, report -> responder.accept(createResponse(List.of(report))));
            case ClusterRequest.CollectReports collect ->
                ReportCollector.collectDirectly(
                        router,
                        collect.nodes(),
                        collect.isDetailed(),
                        reports -> responder.accept(createResponse(reports)));
            case ClusterRequest.Discover discover -> responder.accept(discovery.onDiscover(discover));
            case ClusterRequest.ProposeFounders _
            when discovery.getContact() != null ->
                responder.accept(new ClusterResponse.Discovered(discovery.getContact(), List.of(), 0));
            case ClusterRequest.ProposeFounders proposal ->
                discovery.getFormation().onProposal(proposal, responder);
            case ClusterRequest.Assign assign -> responder.accept(onAssign(assign.assignment()));
            default -> responder.accept(Refusals.createWrongShardFailure(request, ShardIds.CATALOG));
        }
    }

    private Response onAssign(Assignment assignment) {
        return registration.offerAssignment(assignment) && controllers.hasSaved(assignment.controllerVersion())
                ? Response.DONE
                : new Failure(
                        ErrorCode.UNAVAILABLE,
                        "controller version " + assignment.controllerVersion() + " is not yet saved");
    }

    private Response createResponse(List<NodeReport> reports) {
        return new ClusterResponse.NodeReports(reports, router.getLoop().getWallClockMs());
    }

    void collectReport(boolean isDetailed, boolean probesDisk, Consumer<NodeReport> callback) {
        Consumer<List<NodeReport>> merge = parts -> callback.accept(new NodeReport(
                config.node().id(),
                config.process(),
                parts.stream().flatMap(part -> part.replicas().stream()).toList(),
                parts.stream().flatMap(part -> part.shards().stream()).toList(),
                parts.stream().anyMatch(NodeReport::isDiskStalled),
                parts.stream().mapToInt(NodeReport::delayMs).max().orElse(0),
                NodeReport.ClockOffset.ZERO));
        if (isDetailed) {
            loops.<NodeReport>gatherResults((loop, onResult) -> loop.collectReport(probesDisk, onResult), merge);
        } else {
            merge.accept(List.of());
        }
    }
}
