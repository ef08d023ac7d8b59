package io.postrider.cli.cluster;

import io.postrider.server.local.LocalCluster;
import io.postrider.server.local.LocalClusterOptions;
import io.postrider.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Starts and stops a cluster on this machine. */
@Command(
        name = "cluster",
        description = "Start or stop a cluster on this machine.",
        subcommands = ClusterCommand.Start.class)
public final class ClusterCommand {
    @Command(name = "stop", description = "Stop the nodes and keep their data.")
    void stopCluster(@Option(names = "--data-dir", required = true, paramLabel = "DIRECTORY") Path dataDirectory)
            throws IOException {
        LocalCluster.open(dataDirectory).stop();
    }

    @Command(
            name = "start",
            description = "Start the nodes that are down, and return when the cluster serves.",
            sortOptions = false)
    @SuppressWarnings("NullAway.Init")
    static final class Start implements Runnable {
        @Spec
        private CommandSpec spec;

        @Option(
                names = "--data-dir",
                required = true,
                paramLabel = "DIRECTORY",
                description = "Holds the data, the logs, operator.json and device.json.")
        private Path dataDirectory;

        @Option(names = "--machines", paramLabel = "COUNT", description = "Default: 3. An existing cluster may grow.")
        private @Nullable Integer machineCount;

        @Option(names = "--nodes-per-machine", paramLabel = "COUNT", description = "Default: 1.")
        private @Nullable Integer nodesPerMachine;

        @Option(names = "--sites", paramLabel = "COUNT", description = "Default: 3.")
        private @Nullable Integer siteCount;

        @Option(
                names = "--server-cpus",
                paramLabel = "LIST",
                description = "Confine the nodes to these CPUs, such as 0-7.")
        private @Nullable String serverCpus;

        @Mixin
        private ClusterSettingsOptions settings;

        @Override
        public void run() {
            ClusterSettingsOptions.requireRange(spec.commandLine(), "--machines", machineCount, 3, 256);
            ClusterSettingsOptions.requireRange(spec.commandLine(), "--nodes-per-machine", nodesPerMachine, 1, 64);
            ClusterSettingsOptions.requireRange(
                    spec.commandLine(), "--sites", siteCount, 1, Objects.requireNonNullElse(machineCount, 256));
            LocalCluster cluster = LocalCluster.start(new LocalClusterOptions(dataDirectory)
                    .setMachineCount(machineCount)
                    .setNodesPerMachine(nodesPerMachine)
                    .setSiteCount(siteCount)
                    .setServerCpus(serverCpus)
                    .setLimits(settings.createLimits(spec.commandLine()))
                    .setFailureDomain(settings.failureDomain)
                    .setAllowJavaHandlers(settings.allowJavaHandlers)
                    .setDetached(true));
            spec.commandLine()
                    .getErr()
                    .printf(
                            "%d nodes are serving. Dashboard: http://%s/#token=%s%nexport POSTRIDER_CLUSTER=%s%n",
                            cluster.listNodes().size(),
                            cluster.listNodes().getFirst().getAddress(),
                            ClusterFile.read(cluster.getOperatorFile()).deriveMonitorToken(),
                            cluster.getOperatorFile());
        }
    }
}
