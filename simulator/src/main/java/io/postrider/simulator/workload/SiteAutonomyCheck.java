package io.postrider.simulator.workload;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.check.CheckedCluster;
import io.postrider.simulator.environment.Host;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/**
 * R7: cuts a site off from a cluster without other faults. A new client on each side must then replace a named sender, send and read at
 * a mailbox whose shard has its quorum on that side. The clients know only what an earlier client has saved, and no seed.
 */
public final class SiteAutonomyCheck {
    private static final long SERVICE_TIMEOUT_MS = 40_000;

    /** The nodes of a new mailbox fetch and save the topology within this time. */
    private static final long PREFETCH_MS = 8000;

    private static final long MAX_CLOCK_ERROR_MS = 60_000;
    private static final String SENDER_NAME = "site-gateway";

    private final CheckedCluster checked;
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;

    public SiteAutonomyCheck(CheckedCluster checked) {
        this.checked = checked;
        cluster = checked.cluster();
        scheduler = cluster.getScheduler();
    }

    public void checkRandomSite() {
        // A heap shortage outlasts the end of the faults.
        scheduler.runFor(RandomFaults.MAX_DURATION_MS);
        checkSite(scheduler.drawElement(cluster.getNodes()).getMachine().getSite(), scheduler.drawChance(0.5));
    }

    /** {@code restartsNodes} kills and starts the site's processes during the partition. */
    public void checkSite(String site, boolean restartsNodes) {
        ClusterClient operator = cluster.addClient(Role.OPERATOR).operations();
        cluster.await(operator.setController(ControllerScope.CLUSTER, null));
        cluster.await(operator.setController(ControllerScope.ofSite("site-0"), null));
        cluster.await(operator.setRebalancing(null));
        List<Device> devices = cluster.await(operator.getTopology()).listActiveNodes(0).stream()
                .filter(node -> cluster.getNodes().stream()
                        .anyMatch(other -> other.getInfo().id() == node.id() && other.isRunning()))
                .map(NodeInfo::site)
                .distinct()
                .sorted()
                .map(deviceSite -> new Device(operator, deviceSite))
                .toList();
        scheduler.runFor(PREFETCH_MS);
        cluster.waitUntilReplicated();

        List<SimulatedMachine> machines = cluster.listSiteMachines(site);
        List<Host> side =
                new ArrayList<>(machines.stream().map(SimulatedMachine::getHost).toList());
        List<NodeInfo> seeds = List.copyOf(cluster.getSeeds());
        cluster.getSeeds().replaceAll(_ -> new NodeInfo(0, "absent-seed", 1, 1, "", "", ""));
        List<Device> served =
                devices.stream().filter(device -> device.hasQuorum(site)).toList();
        served.forEach(device -> device.restartClient(site, side));
        cluster.getSeeds().clear();
        cluster.getSeeds().addAll(seeds);
        scheduler.trace(() -> "cutting off " + site);
        cluster.getNetwork().isolateHosts(side);
        if (restartsNodes) {
            machines.forEach(SimulatedMachine::kill);
            machines.forEach(SimulatedMachine::start);
        }
        served.forEach(Device::requireService);
        cluster.getNetwork().healPartitions();
    }

    /** A program that uses one mailbox at its site. */
    private final class Device {
        private final String site;
        private final String mailbox;
        private List<NodeInfo> knownNodes = List.of();
        private SimulatedClient client;

        Device(ClusterClient operator, String site) {
            this.site = site;
            mailbox = "local/" + site;
            cluster.await(operator.createMailbox(mailbox, Target.ofSite(site)));
            client = cluster.addClient(Role.DEVICE, topology -> {
                topology.declareSite(site);
                topology.setKnownNodesListener(nodes -> knownNodes = nodes);
            });
            sendMessage();
        }

        /** Returns whether a majority of the mailbox's voters is at this device's site, or with it outside {@code isolatedSite}. */
        boolean hasQuorum(String isolatedSite) {
            int shardId = Objects.requireNonNull(checked.history().findMailbox(mailbox)).shardId;
            List<NodeInfo> voters = Objects.requireNonNull(cluster.findLeader(shardId))
                    .getReplica()
                    .getMembership()
                    .voters();
            long reachableCount = voters.stream()
                    .filter(voter -> voter.site().equals(isolatedSite) == site.equals(isolatedSite))
                    .count();
            return 2 * reachableCount > voters.size();
        }

        void restartClient(String isolatedSite, List<Host> isolatedHosts) {
            client.kill();
            client = cluster.addClient(Role.DEVICE, topology -> {
                topology.setKnownNodes(knownNodes);
                topology.declareSite(site.equals(isolatedSite) ? "" : site);
            });
            client.host().setWallClockOffsetMs(scheduler.getRandom().nextLong(-MAX_CLOCK_ERROR_MS, MAX_CLOCK_ERROR_MS));
            if (site.equals(isolatedSite)) {
                isolatedHosts.add(client.host());
                cluster.getCoverage().count("service at a cut-off site");
            }
        }

        void requireService() {
            CompletableFuture<Subscription> subscription = client.operations().openSubscription(mailbox, "reader");
            requireSuccess("a subscription opens", () -> subscription.state() == Future.State.SUCCESS);
            sendMessage();
            CompletableFuture<List<Message>> messages = subscription.thenCompose(opened -> opened.poll(10_000));
            requireSuccess(
                    "a message is read",
                    () -> messages.state() == Future.State.SUCCESS
                            && !messages.join().isEmpty());
        }

        private void sendMessage() {
            SenderHistory sender = checked.history().openSender(client, SENDER_NAME);
            if (requireSuccess("a named sender opens", sender::isOpen)) {
                SentMessage message = sender.getStream(mailbox).sendMessage(20);
                requireSuccess("a message is acknowledged", () -> message.outcome == SentMessage.Outcome.ACKNOWLEDGED);
            }
        }

        private boolean requireSuccess(String description, BooleanSupplier condition) {
            boolean isMet = scheduler.runUntil(condition, SERVICE_TIMEOUT_MS);
            checked.require(Property.R7, isMet, () -> "timed out waiting until " + description + " for " + mailbox);
            return isMet;
        }
    }
}
