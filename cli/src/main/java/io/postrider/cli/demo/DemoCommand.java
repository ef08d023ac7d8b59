package io.postrider.cli.demo;

import io.postrider.bench.device.DeviceFleet;
import io.postrider.bench.device.FleetRun;
import io.postrider.cli.command.RunCommand;
import io.postrider.cli.io.TextFiles;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.MailboxInfo;
import io.postrider.protocol.client.Selector;
import io.postrider.server.local.Directories;
import io.postrider.server.local.LocalCluster;
import io.postrider.server.local.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code postrider demo}. */
@Command(
        name = "demo",
        description = "Run examples/campaign.js on a temporary local cluster, kill a machine, and check the verdicts.")
public final class DemoCommand implements Callable<Integer> {
    private static final int MACHINE_COUNT = 3;
    private static final int KILLED_MACHINE_INDEX = 1;
    private static final int MESSAGES_PER_RIG = 200;
    private static final int MESSAGES_PER_RIG_PER_SECOND = 10;
    private static final long POLL_INTERVAL_MS = 250;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Option(names = "--rigs", paramLabel = "N", description = "Simulated devices (default: 60 per core, at most 1200).")
    private int rigCount = Math.min(1200, 60 * Runtime.getRuntime().availableProcessors());

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Selects the readings and the defective devices (default: random).")
    private long seed = new SplittableRandom().nextInt(1_000_000);

    @Option(names = "--report", paramLabel = "FILE", description = "Keep the JUnit report in this file.")
    private @Nullable Path reportFile;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (rigCount < 1) {
            throw new ParameterException(spec.commandLine(), "--rigs must be at least 1, got " + rigCount);
        }
        Path directory = Files.createTempDirectory("postrider-demo-");
        printProgress("Starting %d machines in %s (seed %d)", MACHINE_COUNT, directory, seed);
        boolean isExact = false;
        try (LocalCluster cluster = LocalCluster.start(new LocalClusterOptions(directory)
                        .setMachineCount(MACHINE_COUNT)
                        .setSiteCount(MACHINE_COUNT));
                PostriderClient client = PostriderClient.connect(cluster.getOperatorFile())) {
            isExact = runCampaign(cluster, client, directory);
        } finally {
            if (isExact) {
                Directories.deleteTree(directory);
            } else {
                printProgress("The demo failed; the nodes' logs and data remain in %s", directory);
            }
        }
        return isExact ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private boolean runCampaign(LocalCluster cluster, PostriderClient client, Path directory)
            throws IOException, InterruptedException, ExecutionException {
        DeviceFleet fleet = new DeviceFleet(seed, rigCount, MACHINE_COUNT, MESSAGES_PER_RIG);
        Path report = reportFile == null ? directory.resolve("campaign.xml") : reportFile.toAbsolutePath();
        Future<Integer> script = startScript(cluster, directory, report);

        waitUntil(script, () -> client.listNames("rig/*", rigCount).join().size() == rigCount);
        printProgress("Starting %,d devices at %,d messages/s", rigCount, rigCount * MESSAGES_PER_RIG_PER_SECOND);
        FleetRun devices = FleetRun.start(client, fleet, rigCount * MESSAGES_PER_RIG_PER_SECOND);

        // A site has one machine here, so the script's moves to it must precede the kill.
        waitUntil(script, () -> devices.getSentCount() >= devices.getTotalCount() / 3 && isRebalanced(client, fleet));
        cluster.killMachine(KILLED_MACHINE_INDEX);
        long sentCountAtKill = devices.getSentCount();
        printProgress("Killed machine-%d with SIGKILL", KILLED_MACHINE_INDEX);

        devices.awaitAcknowledged();
        if (script.get() != ExitCode.OK) {
            return false;
        }
        CampaignChecker checker = new CampaignChecker(fleet);
        List<String> mismatches = checker.findMismatches(client, report);
        mismatches.stream().limit(20).forEach(mismatch -> printProgress("Mismatch: %s", mismatch));
        spec.commandLine()
                .getOut()
                .printf(
                        Locale.ROOT,
                        """

                Messages  %,d from %,d devices at %d sites
                Changes   one check attached, one replaced and %,d mailboxes moved, %s
                Crash     machine-%d killed after %,d messages
                Verdicts  %,d passed, %,d failed
                Result    %s
                """,
                        devices.getTotalCount(),
                        rigCount,
                        MACHINE_COUNT,
                        IntStream.range(0, rigCount)
                                .filter(rig -> fleet.getSiteIndex(rig) != 0)
                                .count(),
                        sentCountAtKill < devices.getTotalCount() ? "all live" : "but the devices finished first",
                        KILLED_MACHINE_INDEX,
                        sentCountAtKill,
                        rigCount - checker.getFailedCount(),
                        checker.getFailedCount(),
                        mismatches.isEmpty()
                                ? "exact: every verdict and count equals the one computed outside the cluster"
                                : "NOT exact: " + mismatches.size()
                                        + " values differ from those computed outside the cluster");
        return mismatches.isEmpty();
    }

    private Future<Integer> startScript(LocalCluster cluster, Path directory, Path report) {
        Path scriptFile = directory.resolve("campaign.js");
        TextFiles.writeText(scriptFile, TextFiles.readResource("examples/campaign.js"));
        FutureTask<Integer> script = new FutureTask<>(() -> new CommandLine(new RunCommand())
                .setOut(spec.commandLine().getOut())
                .setErr(spec.commandLine().getErr())
                .execute(
                        "--cluster",
                        cluster.getOperatorFile().toString(),
                        scriptFile.toString(),
                        Integer.toString(rigCount),
                        report.toString()));
        Thread.ofPlatform().daemon().name("campaign-script").start(script);
        return script;
    }

    private static void waitUntil(Future<Integer> script, BooleanSupplier condition) throws InterruptedException {
        while (true) {
            boolean hasScriptEnded = script.isDone();
            if (condition.getAsBoolean()) {
                return;
            }
            if (hasScriptEnded) {
                throw new IllegalStateException("campaign.js ended before it had created and moved all mailboxes");
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }

    private static boolean isRebalanced(PostriderClient client, DeviceFleet fleet) {
        Map<String, String> sites = new HashMap<>();
        for (MailboxInfo mailbox : client.listMailboxes(Selector.of("rig/*")).join()) {
            sites.put(mailbox.description().name(), mailbox.description().node().site());
        }
        return IntStream.range(0, fleet.rigCount())
                .allMatch(rig -> ("site-" + fleet.getSiteIndex(rig)).equals(sites.get(fleet.getMailbox(rig))));
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void printProgress(String format, Object... arguments) {
        spec.commandLine().getErr().println(String.format(Locale.ROOT, format, arguments));
    }
}
