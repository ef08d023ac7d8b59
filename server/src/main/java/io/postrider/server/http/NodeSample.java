package io.postrider.server.http;

import io.postrider.protocol.calls.Call;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.routing.access.Router;
import io.postrider.routing.access.TopologyPoller;
import io.postrider.transport.Addresses;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A few addresses of active nodes, which let an HTTP client outlive its seeds. Any thread may read them. */
final class NodeSample {
    private static final int MAX_NODE_COUNT = 6;

    private final Gateway gateway;
    private final Router router;
    private volatile List<String> addresses = List.of();
    private long sampledAtNs;

    /** A client asks again after {@code pollIntervalMs}. {@code siteAddresses} are in the order of its key. */
    record Listing(List<String> addresses, int pollIntervalMs, String site, List<String> siteAddresses) {}

    /** Call it on the router's loop. */
    NodeSample(Gateway gateway) {
        this.gateway = gateway;
        router = gateway.getRouter();
        router.getTopology().refresh(this::sampleNodes);
        TopologyPoller.startPolling(router, this::sampleNodes);
    }

    List<String> getAddresses() {
        return addresses;
    }

    /** Lists the nodes of the parameter {@code site}, or else of the site of {@code mailbox}, which this node must then reach. */
    CompletableFuture<Listing> listNodes(Parameters parameters) {
        String site = parameters.getText("site", "");
        String mailbox = parameters.contains("mailbox") ? gateway.getMailboxName(parameters) : null;
        long key = parameters.getInteger("key", 0, Parameters.MAX_INTEGER, 0);
        return gateway.runCall("listNodes", parameters.getCallOptions(), call -> {
            if (mailbox == null) {
                completeListing(call, List.of(site), key);
                return;
            }
            call.setStep(router.execute(mailbox, 0, RequestId.NONE, new Operation.Locate(), (_, result) -> {
                String mailboxSite = result instanceof OperationResult.Located located
                        ? located.node().site()
                        : "";
                completeListing(call, List.of(site, mailboxSite), key);
            }));
        });
    }

    /** Uses the first of {@code sites} that has nodes, and a topology that is at most a second old. */
    private void completeListing(Call<Listing> call, List<String> sites, long key) {
        Runnable complete = () -> {
            List<NodeInfo> nodes = router.getTopology().getSnapshot().listActiveNodes(key);
            String site = sites.stream()
                    .filter(name -> nodes.stream().anyMatch(node -> node.site().equals(name)))
                    .findFirst()
                    .orElse("");
            call.complete(new Listing(
                    addresses,
                    TopologyPoller.computeIntervalMs(router) / 2,
                    site,
                    formatAddresses(nodes.stream().filter(node -> node.site().equals(site)))));
        };
        if (!addresses.isEmpty() && router.getLoop().getNanoTime() - sampledAtNs < TimeUnit.SECONDS.toNanos(1)) {
            complete.run();
        } else {
            router.getTopology().refresh(() -> {
                sampleNodes();
                complete.run();
            });
        }
    }

    /** Up to half of the sample is from this node's site. */
    private void sampleNodes() {
        List<NodeInfo> nodes = router.getTopology()
                .getSnapshot()
                .listActiveNodes(router.getLoop().getRandom().nextLong());
        String ownSite =
                router.getTopology().listLocalSites().stream().findFirst().orElse("");
        addresses = formatAddresses(Stream.concat(
                nodes.stream()
                        .filter(node -> node.site().equals(ownSite) && !node.isSecondary())
                        .limit(MAX_NODE_COUNT / 2),
                nodes.stream()));
        sampledAtNs = router.getLoop().getNanoTime();
    }

    private static List<String> formatAddresses(Stream<NodeInfo> nodes) {
        return nodes.distinct()
                .limit(MAX_NODE_COUNT)
                .map(node -> Addresses.formatAddress(node.host(), node.port()))
                .toList();
    }
}
