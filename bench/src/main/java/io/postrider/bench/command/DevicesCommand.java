package io.postrider.bench.command;

import io.postrider.bench.device.DeviceFleet;
import io.postrider.bench.device.FleetRun;
import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.Progress;
import io.postrider.bench.remote.Participant;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.model.Target;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** Simulated devices for a range of sites. */
@Command(
        name = "devices",
        description = "Send test outputs, timer alarms and probe readings to the mailboxes rig/0, rig/1 and so on.")
public final class DevicesCommand implements Callable<Integer> {
    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            required = true,
            defaultValue = "${env:POSTRIDER_CLUSTER}",
            description = "Cluster file (default: $POSTRIDER_CLUSTER).")
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    Path clusterFile;

    @Option(
            names = "--sites",
            paramLabel = "FIRST-LAST",
            converter = SiteRangeConverter.class,
            description = "The sites that this process simulates (default: all).")
    SiteRange sites = SiteRange.ofCount(Integer.MAX_VALUE);

    @Option(
            names = "--join",
            paramLabel = "FLEET",
            description =
                    "Generate these sites' share of every 'bench campaign --remote-devices FLEET', which sets all the values below. Needs an operator file.")
    @Nullable
    String fleetName;

    @Option(
            names = "--site-count",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Rig i is at site i modulo N (default: ${DEFAULT-VALUE}).")
    int siteCount = 3;

    @Option(
            names = "--rigs",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Rigs at all sites (default: ${DEFAULT-VALUE}).")
    int rigCount = 600;

    @Option(
            names = "--messages-per-rig",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Length of a rig's test (default: ${DEFAULT-VALUE}).")
    int messagesPerRig = 200;

    @Option(
            names = "--rate",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Messages per second of this process (default: ${DEFAULT-VALUE}).")
    int rate = 10_000;

    @Option(names = "--seed", paramLabel = "N", description = "Seed of the readings and defects (default: random).")
    long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

    static final class SiteRangeConverter implements ITypeConverter<SiteRange> {
        @Override
        public SiteRange convert(String text) {
            return SiteRange.parseRange(text);
        }
    }

    @Override
    public Integer call() {
        if (fleetName != null) {
            new Participant(clusterFile, fleetName, sites, Target.ANY, "", LoadObserver.NONE).serveRuns();
            return ExitCode.OK;
        }
        try (PostriderClient client = PostriderClient.connect(clusterFile)) {
            FleetRun run =
                    FleetRun.start(client, new DeviceFleet(seed, rigCount, siteCount, messagesPerRig), sites, rate);
            Progress.printLine("sending %d messages with seed %d", run.getTotalCount(), seed);
            run.awaitAcknowledged();
            Progress.printLine("%d messages acknowledged", run.getSentCount());
            return ExitCode.OK;
        }
    }
}
