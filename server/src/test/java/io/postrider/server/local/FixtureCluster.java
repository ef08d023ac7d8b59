package io.postrider.server.local;

import io.postrider.client.PostriderClient;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.server.process.MachineShare;
import io.postrider.server.process.NodeLauncher;
import io.postrider.server.process.NodeMain;
import io.postrider.server.process.NodeOptions;
import io.postrider.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Three node processes whose data directories can be opened on any machine: the stored addresses are reserved names that
 * are routed to free loopback ports, and each start has new credentials for the same cluster id.
 */
final class FixtureCluster implements AutoCloseable {
    private static final List<String> ADDRESSES = List.of("a.invalid:7400", "b.invalid:7400", "c.invalid:7400");

    static final Limits LIMITS = new Limits(4 << 20, 64, 256, 1 << 20, 10_000, 8192, 1 << 20, 60);

    private final List<Process> processes = new ArrayList<>();
    private final ClusterFile clusterFile;

    FixtureCluster(Class<?> mainClass, Path dataDirectory, Path credentialsFile) throws IOException {
        Map<String, String> routes = new TreeMap<>();
        List<Integer> ports = new ArrayList<>();
        for (String address : ADDRESSES) {
            ports.add(ClusterLayout.findFreePort(ports));
            routes.put(address, "127.0.0.1:" + ports.getLast());
        }
        ClusterFile secrets = ClusterFile.generate(ADDRESSES, LIMITS, true, FailureDomain.MACHINE);
        clusterFile = new ClusterFile(
                "0000000000000001",
                Role.NODE,
                ADDRESSES,
                routes,
                secrets.token(),
                secrets.certificate(),
                secrets.privateKey(),
                LIMITS,
                true,
                FailureDomain.MACHINE);
        clusterFile.write(credentialsFile);
        for (int index = 0; index < ADDRESSES.size(); index++) {
            String address = ADDRESSES.get(index);
            String machine = "machine-" + index;
            NodeOptions options = new NodeOptions(
                    credentialsFile.toString(),
                    dataDirectory.resolve(machine).toString(),
                    ADDRESSES,
                    routes,
                    routes.get(address),
                    address,
                    "region-0",
                    "site-" + index,
                    machine,
                    "");
            List<String> command = NodeLauncher.createCommand(
                    machine,
                    options,
                    new MachineShare(1, 1L << 30),
                    List.of("-XX:TieredStopAtLevel=1", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"));
            command.set(command.indexOf(NodeMain.class.getName()), mainClass.getName());
            processes.add(NodeLauncher.createAttachedProcess(command)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start());
        }
    }

    /** Returns a client once every node leads its shards. */
    PostriderClient connectClient() throws InterruptedException {
        PostriderClient client = PostriderClient.connect(clusterFile.withRole(Role.OPERATOR), 120_000);
        while (!isSettled(client.getStatus().join())) {
            Thread.sleep(100);
        }
        return client;
    }

    @Override
    public void close() {
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }

    private static boolean isSettled(ClusterStatus status) {
        return status.settled() && status.degradedShards().isEmpty();
    }
}
