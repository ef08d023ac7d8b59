package io.postrider.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.postrider.bench.faults.PartitionProxy;
import io.postrider.cli.support.Commands;
import io.postrider.cli.support.SharedCluster;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Subscription;
import io.postrider.server.local.LocalCluster;
import io.postrider.server.local.LocalNode;
import io.postrider.transport.ClusterFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs agents as processes on the shared cluster, in which the mailbox {@code rig} exists. */
@Timeout(240)
abstract class AgentFixture {
    static final String SPOOL = "--spool-dir=spool";
    static final String NO_SPOOL = "--state-dir=state";

    static final int AGENT_MACHINE = 3;

    @RegisterExtension
    final SharedCluster sharedCluster = new SharedCluster();

    @TempDir
    Path directory;

    LocalCluster cluster;
    PostriderClient client;
    AgentProcess agent;
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();

    @BeforeEach
    void createMailbox() {
        cluster = sharedCluster.getLocalCluster();
        client = sharedCluster.getClient();
        client.createMailbox("rig").join();
    }

    @AfterEach
    void closeResources() throws Exception {
        while (!resources.isEmpty()) {
            resources.pop().close();
        }
    }

    <T extends AutoCloseable> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }

    void startAgent(String... options) throws IOException, InterruptedException {
        agent = addResource(new AgentProcess(directory, cluster.getDeviceFile(), List.of(), options))
                .startProcess();
    }

    /** Starts an agent that reaches each machine through the result, in which the agent is {@link #AGENT_MACHINE}. */
    PartitionProxy startAgentBehindProxy(String... options) throws IOException, InterruptedException {
        PartitionProxy proxy = addResource(new PartitionProxy());
        Map<String, String> routes = new HashMap<>();
        for (LocalNode node : cluster.listNodes()) {
            PartitionProxy.Direction direction = new PartitionProxy.Direction(AGENT_MACHINE, node.machineIndex());
            routes.put(node.getAddress(), "127.0.0.1:" + proxy.openRoute(direction, node.port()));
        }
        Path file = directory.resolve("proxied.json");
        ClusterFile.read(cluster.getDeviceFile()).withRoutes(routes).write(file);
        agent = addResource(new AgentProcess(directory, file, List.of(), options))
                .startProcess();
        return proxy;
    }

    void restartAgent() throws IOException, InterruptedException {
        agent.killProcess();
        agent.startProcess();
    }

    RawClient connectDevice(int version, String clientId, boolean isPersistent) throws IOException {
        RawClient device = addResource(new RawClient(agent.port, version));
        device.connectSession(clientId, isPersistent);
        return device;
    }

    /** Freezes all machines until the result is closed. */
    AutoCloseable startOutage() {
        IntStream.range(0, 3).forEach(cluster::pauseMachine);
        return addResource(() -> IntStream.range(0, 3).forEach(cluster::resumeMachine));
    }

    /** Returns all messages of a mailbox without groups, once it has at least {@code count}. */
    List<Message> readMessages(String mailbox, int count) {
        Subscription subscription = client.openSubscription(mailbox, "test").join();
        List<Message> messages = new ArrayList<>();
        while (messages.size() < count) {
            List<Message> page = subscription.poll(60_000).join();
            assertThat(page)
                    .as("the messages after %d of %d", messages.size(), count)
                    .isNotEmpty();
            messages.addAll(page);
        }
        messages.addAll(subscription.poll(300).join());
        subscription.close().join();
        return messages;
    }

    List<Object> readBodies(String mailbox, int count) {
        return readMessages(mailbox, count).stream()
                .map(message -> message.body().decode())
                .toList();
    }

    /** Starts {@code mosquitto_pub} or {@code mosquitto_sub}. The arguments are separated by spaces. */
    Process startMosquitto(String commandLine) throws IOException, InterruptedException {
        assumeTrue(Commands.hasTool("mosquitto_pub"), "mosquitto-clients is not installed");
        List<String> command = new ArrayList<>(List.of(commandLine.split(" ", -1)));
        command.addAll(List.of("-h", "127.0.0.1", "-p", Integer.toString(agent.port)));
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        addResource(process::destroyForcibly);
        return process;
    }

    /** Returns the output, in which the tools report most errors. */
    String runMosquitto(String commandLine) throws IOException, InterruptedException {
        return readOutput(startMosquitto(commandLine));
    }

    static String readOutput(Process process) throws IOException {
        process.getOutputStream().close();
        return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }

    static void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(20);
        }
    }

    static List<Object> listNumbers(int count) {
        return IntStream.range(0, count).<Object>mapToObj(index -> index).toList();
    }
}
