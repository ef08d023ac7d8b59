package io.postrider.server.node.agent;

import io.postrider.protocol.cluster.NodeReport;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.Assignment;
import io.postrider.protocol.topology.ClusterContact;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.ShardPlan;
import io.postrider.protocol.topology.TopologySnapshot;
import io.postrider.protocol.topology.TopologySource;
import io.postrider.routing.access.Router;
import io.postrider.routing.admin.ReportCollector;
import io.postrider.server.node.config.LoopEnvironment;
import io.postrider.server.node.config.NodeConfig;
import io.postrider.server.node.discovery.AddressBook;
import io.postrider.server.node.discovery.CatalogClient;
import io.postrider.server.node.discovery.Discovery;
import io.postrider.server.node.policy.ControllerCache;
import io.postrider.server.node.policy.RevocationGossip;
import java.util.List;
import java.util.function.Consumer;

/**
 * The parts of a node that exist once per process. They run on loop 0; {@link #createRouter}, {@link #submitRequest}
 * and the getters may be called from any loop.
 */
public final class NodeAgent {
    private final NodeConfig config;
    private final Replicas replicas;
    private final AbandonmentFence fence;
    private final Router router;
    private final CatalogClient catalog;
    private final AddressBook addresses;
    private final TopologyCache topology;
    private final ControllerCache controllers;
    private final RevocationGossip revocations;
    private final Discovery discovery;
    private final Registration registration;

    /** The replicas on all loops of the node. */
    public interface Replicas {
        void bootstrapShard(Membership initialMembership);

        void applyAssignment(Assignment assignment);

        /** Calls {@code callback} on loop 0, with one report per loop. */
        void collectReports(boolean probesDisk, Consumer<List<NodeReport>> callback);
    }

    public NodeAgent(NodeConfig config, LoopEnvironment environment, Replicas replicas, AbandonmentFence fence) {
        this.fence = fence;
        this.config = config;
        this.replicas = replicas;
        router = createRouter(environment);
        addresses = new AddressBook(config.node(), router);
        discovery = new Discovery(config, environment, router, addresses, this::onClusterFound);
        catalog = new CatalogClient(discovery, addresses, router);
        controllers = new ControllerCache(catalog, environment);
        registration = new Registration(config, environment, router, catalog, controllers, this::onAssignmentChanged);
        revocations =
                new RevocationGossip(config.node().id(), controllers, addresses, router, registration::getAssignment);
        topology = new TopologyCache(config, environment, router, catalog, discovery, registration);
    }

    public void start() {
        discovery.start();
    }

    public NodeConfig getConfig() {
        return config;
    }

    public Router getRouter() {
        return router;
    }

    public CatalogClient getCatalog() {
        return catalog;
    }

    public AddressBook getAddresses() {
        return addresses;
    }

    public TopologyCache getTopology() {
        return topology;
    }

    public RevocationGossip getRevocations() {
        return revocations;
    }

    public ControllerCache getControllers() {
        return controllers;
    }

    public Discovery getDiscovery() {
        return discovery;
    }

    public Registration getRegistration() {
        return registration;
    }

    public String getWaitReason() {
        return discovery.getContact() == null ? discovery.getFormation().getWaitReason() : registration.getWaitReason();
    }

    public Router createRouter(LoopEnvironment environment) {
        return new Router(
                environment.loop(),
                environment.network(),
                new TopologySource() {
                    @Override
                    public TopologySnapshot getSnapshot() {
                        return topology.getSnapshot();
                    }

                    @Override
                    public List<String> listLocalSites() {
                        return List.of(config.node().site());
                    }

                    @Override
                    public void refresh(Runnable onDone) {
                        router.getLoop()
                                .execute(() -> topology.refresh(
                                        () -> environment.loop().execute(onDone)));
                    }
                },
                config.node());
    }

    private void onClusterFound(ClusterContact contact) {
        for (int shardId = 0; shardId < ShardIds.FIRST_DATA_SHARD; shardId++) {
            Membership membership = contact.getInitialMembership(shardId);
            if (registration.getAssignment() == null) {
                replicas.bootstrapShard(membership);
            }
        }
        registration.start();
    }

    private void onAssignmentChanged(Assignment assignment) {
        config.validator().nodeLimits().adoptRevision(assignment.limits());
        fence.setAbandonedIds(assignment.abandonedNodeIds());
        topology.requireVersion(assignment.mirrorVersion());
        topology.requireShards(assignment.plans());
        Membership catalogMembership = assignment.systemShards().getFirst();
        discovery.learnCatalog(catalogMembership);
        catalogMembership.voters().forEach(addresses::offerAddress);
        for (ShardPlan plan : assignment.plans()) {
            plan.membership().voters().forEach(addresses::offerAddress);
            plan.desired().forEach(addresses::offerAddress);
        }
        replicas.applyAssignment(assignment);
    }

    /** Handles, on loop 0, a request that any loop received. */
    public void submitRequest(ClusterRequest request, Role role, Consumer<Response> responder) {
        router.getLoop().execute(() -> onRequest(request, role, responder));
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
            case ClusterRequest.ForwardJoin forward -> catalog.callCatalog(forward.join(), responder);
            case ClusterRequest.FenceNode fenced -> fence.exitIfAbandoned(List.of(fenced.nodeId()));
            case ClusterRequest.Assign assign
            when fence.exitIfAbandoned(assign.assignment().abandonedNodeIds()) -> {}
            case ClusterRequest.Assign assign -> {
                discovery.setCatalogLeaderId(assign.leaderId());
                responder.accept(onAssign(assign.assignment()));
            }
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

    public void collectReport(boolean isDetailed, boolean probesDisk, Consumer<NodeReport> callback) {
        Consumer<List<NodeReport>> merge = parts -> callback.accept(new NodeReport(
                config.node().id(),
                config.process(),
                config.failureDomain() == FailureDomain.SITE,
                parts.stream().flatMap(part -> part.replicas().stream()).toList(),
                parts.stream().flatMap(part -> part.shards().stream()).toList(),
                parts.stream().anyMatch(NodeReport::isDiskStalled),
                parts.stream().mapToInt(NodeReport::delayMs).max().orElse(0),
                NodeReport.ClockOffset.ZERO,
                parts.stream()
                        .flatMap(part -> part.problems().stream())
                        .distinct()
                        .toList()));
        if (isDetailed) {
            replicas.collectReports(probesDisk, merge);
        } else {
            merge.accept(List.of());
        }
    }
}
