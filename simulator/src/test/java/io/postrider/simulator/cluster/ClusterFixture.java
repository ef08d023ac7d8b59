package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.NodeStatus;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.value.Values;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.access.Router;
import io.postrider.routing.admin.ClusterAdmin;
import io.postrider.routing.sending.SendChannel;
import io.postrider.routing.sending.SenderSession;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** A simulated cluster with an operator, and mailboxes whose acknowledged messages can be verified. */
final class ClusterFixture {
    final SimulatedCluster cluster;
    private final Map<String, Long> acknowledgedSequences = new TreeMap<>();
    private final Map<String, SendChannel> channels = new TreeMap<>();
    private SimulatedClient client;
    private SenderSession sender;

    /** Creates a cluster without machines. The properties {@code seedOffset} and {@code trace} help to explore. */
    ClusterFixture(long seed, int nodesPerMachine, int loopCount) {
        ClusterSpec defaults = ClusterSpec.ofMachines(0);
        cluster = new SimulatedCluster(
                new Scheduler(seed + Long.getLong("seedOffset", 0)),
                new ClusterSpec(
                        0,
                        nodesPerMachine,
                        loopCount,
                        1,
                        defaults.limits(),
                        defaults.settings(),
                        defaults.pageBytes()));
        if (Boolean.getBoolean("trace")) {
            cluster.getScheduler().setTraceOutput(System.out::println);
        }
    }

    /** Returns a settled cluster of one site, whose first three machines are the seeds. */
    static ClusterFixture startMachines(long seed, int machineCount) {
        ClusterFixture fixture = new ClusterFixture(seed, 1, 2);
        fixture.setSeeds(fixture.addSite("site-0", machineCount).subList(0, 3));
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
        return fixture;
    }

    static NodeInfo getInfo(SimulatedMachine machine) {
        return machine.getNodes().getFirst().getInfo();
    }

    List<SimulatedMachine> addSite(String site, int machineCount) {
        List<SimulatedMachine> machines = new ArrayList<>();
        for (int index = 0; index < machineCount; index++) {
            machines.add(cluster.addMachine("region-0", site));
        }
        return machines;
    }

    void setSeeds(List<SimulatedMachine> machines) {
        cluster.getSeeds().clear();
        machines.forEach(machine -> cluster.getSeeds()
                .add(new NodeInfo(0, getInfo(machine).host(), getInfo(machine).port(), 1, "", "", "")));
    }

    SimulatedMachine getMachine(int index) {
        return cluster.getMachines().get(index);
    }

    SimulatedClient getClient() {
        if (client == null) {
            client = cluster.addClient(Role.OPERATOR);
            sender = SenderSession.createUnnamed(client.router().getSendContext(), "");
        }
        return client;
    }

    ClusterClient getOperator() {
        return getClient().operations();
    }

    ClusterStatus getStatus() {
        return await(getOperator().getStatus());
    }

    <T> T await(CompletableFuture<T> future) {
        return cluster.await(future);
    }

    void runFor(long durationMs) {
        cluster.getScheduler().runFor(durationMs);
    }

    long measureSimulatedMs(Runnable task) {
        long startMs = cluster.getScheduler().getNowMs();
        task.run();
        return cluster.getScheduler().getNowMs() - startMs;
    }

    /** Waits until the status is healthy and settled, and lists every running node. */
    ClusterStatus waitUntilSettled() {
        long deadlineMs = cluster.getScheduler().getNowMs() + SimulatedCluster.DEFAULT_TIMEOUT_MS;
        while (true) {
            runFor(100);
            ClusterStatus status = sampleStatus();
            Set<NodeInfo> listed = new HashSet<>(status.nodes().stream()
                    .filter(node -> !node.state().equals("down"))
                    .map(NodeStatus::info)
                    .toList());
            if (status.isHealthy()
                    && status.settled()
                    && cluster.getNodes().stream()
                            .allMatch(node -> !node.isRunning() || listed.contains(node.getInfo()))) {
                return status;
            }
            if (cluster.getScheduler().getNowMs() >= deadlineMs) {
                // ScaleRun and ReconnectRun also run without AssertJ on the class path.
                throw new AssertionError("settled: " + status.settled() + ", reasons: " + status.reasons());
            }
        }
    }

    /** A cluster with an election in progress is not settled, so this does not wait for one. */
    private ClusterStatus sampleStatus() {
        CompletableFuture<ClusterStatus> status = new CompletableFuture<>();
        Router router = getClient().router();
        router.getLoop().execute(() -> new ClusterAdmin(router).sampleStatus(status::complete));
        return await(status);
    }

    List<SimulatedMachine> listReplicaMachines(int shardId) {
        return cluster.groupReplicasByShard().get(shardId).stream()
                .map(replica -> replica.getNode().getMachine())
                .toList();
    }

    /** Waits for stale replicas to be deleted. */
    void assertThreeReplicasPerShard() {
        assertNoStaleReplicasAfter(15_000);
    }

    void assertNoStaleReplicasAfter(long delayMs) {
        runFor(delayMs);
        for (int shardId : cluster.groupReplicasByShard().keySet()) {
            assertThat(listReplicaMachines(shardId))
                    .as("shard %d", shardId)
                    .hasSize(
                            ShardIds.isDataShard(shardId)
                                    ? 3
                                    : cluster.findLeader(shardId)
                                            .getReplica()
                                            .getMembership()
                                            .voters()
                                            .size())
                    .matches(machines -> machines.size() == 3 || machines.size() == 5, "has 3 or 5 replicas")
                    .doesNotHaveDuplicates();
        }
    }

    /** Creates a mailbox on each machine, with the machine's name, and sends it a message. */
    void createMailboxes(List<SimulatedMachine> machines) {
        for (SimulatedMachine machine : machines) {
            String name = machine.getName();
            await(getOperator().createMailbox(name, Target.ofMachine(name)));
            acknowledgedSequences.put(name, 0L);
            channels.put(
                    name,
                    sender.openChannel(name, createListener(sequence -> acknowledgedSequences.put(name, sequence))));
        }
        sendToMailboxes();
    }

    /** Returns a listener that fails the test if its channel fails. */
    static ClusterAccess.ChannelListener createListener(LongConsumer acknowledgementListener) {
        return new ClusterAccess.ChannelListener() {
            @Override
            public void onAcknowledged(long sequence) {
                acknowledgementListener.accept(sequence);
            }

            @Override
            public void onFailed(Failure failure, boolean inDoubt) {
                throw new AssertionError(failure);
            }
        };
    }

    /** Sends one message on a new channel, and waits for its acknowledgement. */
    void sendMessage(String name) {
        CompletableFuture<Long> saved = new CompletableFuture<>();
        SendChannel channel = SenderSession.createUnnamed(getClient().router().getSendContext(), "")
                .openChannel(name, createListener(saved::complete));
        channel.send(Values.encode("reading"));
        await(saved);
        channel.cancel();
    }

    void sendToMailboxes() {
        Map<String, Long> expected = new TreeMap<>(acknowledgedSequences);
        expected.replaceAll((_, sequence) -> sequence + 1);
        channels.values().forEach(channel -> channel.send(Values.encode("reading")));
        cluster.waitUntil("every send is acknowledged", () -> acknowledgedSequences.equals(expected));
    }

    /** The mailboxes have no group, so they retain every message. */
    void assertMessagesRetained() {
        sendToMailboxes();
        acknowledgedSequences.forEach((name, sequence) ->
                assertThat(describeMailbox(name).backlog()).as(name).isEqualTo(sequence));
    }

    MailboxDescription describeMailbox(String name) {
        return await(getOperator().describeMailbox(name)).orElseThrow().description();
    }
}
