package io.postrider.bench.command;

import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.SampleFile;
import io.postrider.bench.remote.FleetLayout;
import io.postrider.bench.remote.Participant;
import io.postrider.bench.usage.UsageServer;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.runtime.Role;
import io.postrider.transport.Addresses;
import io.postrider.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** One machine of a distributed campaign. The devices run in the process that supervises the nodes. */
@Command(
        name = "machine",
        sortOptions = false,
        description =
                "Run this machine's nodes and, on the first machine of each site, the devices for 'campaign --remote-devices'.")
@SuppressWarnings("NullAway.Init") // Injected by picocli.
final class MachineCommand implements Callable<Integer> {
    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            required = true,
            description = "The operator.json that init wrote, with node.json beside it.")
    Path operatorFile;

    @Option(
            names = "--index",
            paramLabel = "N",
            required = true,
            converter = PositiveInteger.OrZero.class,
            description = "This machine's index, from 0.")
    int machineIndex;

    @Option(
            names = "--machines",
            paramLabel = "N",
            required = true,
            converter = PositiveInteger.class,
            description = "Machines in the cluster.")
    int machineCount;

    @Option(
            names = "--sites",
            paramLabel = "N",
            required = true,
            converter = PositiveInteger.class,
            description = "Sites among which they are divided.")
    int siteCount;

    @Option(names = "--region", paramLabel = "NAME", description = "The region of this machine's site.")
    @Nullable
    String region;

    @Option(
            names = "--nodes-per-machine",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Default: ${DEFAULT-VALUE}.")
    int nodeCount = 1;

    @Option(
            names = "--data-dir",
            paramLabel = "DIRECTORY",
            required = true,
            description = "Holds a subdirectory for each node.")
    Path dataDirectory;

    @Option(
            names = "--bind",
            paramLabel = "HOST[:PORT]",
            required = true,
            description = "The listening address of the first node. The port below it serves the machine's counters.")
    String bindAddress;

    @Option(
            names = "--advertise",
            paramLabel = "HOST[:PORT]",
            description = "The address that others dial (default: that of --bind, with the host name for 0.0.0.0).")
    @Nullable
    String advertisedAddress;

    @Option(
            names = "--sample-file",
            paramLabel = "FILE",
            description = "Append each latency sample of the devices to this file.")
    @Nullable
    Path sampleFile;

    @Spec
    CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        if (machineIndex >= machineCount || siteCount > machineCount) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--index %d must be below --machines %d, and --sites %d must not exceed it"
                            .formatted(machineIndex, machineCount, siteCount));
        }
        ClusterFile cluster = ClusterFile.read(operatorFile);
        FleetLayout fleet = new FleetLayout(machineCount, siteCount);
        int siteIndex = fleet.getSiteIndex(machineIndex);
        String site = "site-" + siteIndex;
        Progress.printLine(
                "machine-%d is at %s, %s devices",
                machineIndex, site, fleet.hasDevices(machineIndex) ? "with" : "without");
        if (fleet.hasDevices(machineIndex)) {
            Participant participant = new Participant(
                    operatorFile,
                    Participant.DEFAULT_FLEET_NAME,
                    new SiteRange(siteIndex, siteIndex),
                    Target.ofSite(site),
                    "machine-" + machineIndex,
                    sampleFile == null ? LoadObserver.NONE : new SampleFile(sampleFile));
            Thread.ofPlatform().name("devices").daemon().start(participant::serveRuns);
        }
        Path directory = Objects.requireNonNull(operatorFile.toAbsolutePath().getParent());
        List<String> arguments = new ArrayList<>(List.of(
                "node",
                "--cluster=" + ClusterFile.getRoleFile(directory, Role.NODE),
                "--data-dir=" + dataDirectory,
                "--bind=" + bindAddress,
                "--site=" + site,
                "--machine=machine-" + machineIndex,
                "--nodes=" + nodeCount));
        if (advertisedAddress != null) {
            arguments.add("--advertise=" + advertisedAddress);
        }
        if (region != null) {
            arguments.add("--region=" + region);
        }
        String advertisedHost = Addresses.parseAddress(
                        Objects.requireNonNullElse(advertisedAddress, bindAddress), Addresses.DEFAULT_PORT)
                .getHostString();
        try (UsageServer _ = new UsageServer(
                cluster, Addresses.parseAddress(bindAddress, Addresses.DEFAULT_PORT), advertisedHost, dataDirectory)) {
            return spec.root().commandLine().execute(arguments.toArray(String[]::new));
        }
    }
}
