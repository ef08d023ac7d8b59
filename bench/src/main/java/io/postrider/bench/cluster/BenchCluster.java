package io.postrider.bench.cluster;

import io.postrider.bench.load.Gate;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.NodeStatus;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.model.Target;
import io.postrider.server.local.LocalClusterOptions;
import io.postrider.transport.ClusterFile;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The cluster of a scenario, started by it or named by {@code --cluster}, with an operator's client. */
public final class BenchCluster implements AutoCloseable {
    private static final long RECOVERY_TIMEOUT_MICROS = 120 * RunClock.SECOND;
    private static final int FORMATION_TIMEOUT_SECONDS = 600;
    private static final int MESSAGES_PER_SECOND_PER_THREAD = 400_000;
    private static final int MAX_DEFAULT_THREAD_COUNT = 8;

    private final Gate gate;
    private final @Nullable OwnedCluster owned;
    private final Path operatorFile;
    private final PostriderClient client;
    private final String prefix;
    private boolean finished;

    /** Starts a cluster with the settings that {@code configure} adjusts, unless {@code options} name a running one. */
    public BenchCluster(ClusterOptions options, Consumer<LocalClusterOptions> configure, Gate gate) {
        this.gate = gate;
        if (options.clusterFile == null) {
            owned = new OwnedCluster(options, configure, gate);
            operatorFile = owned.getProcesses().getOperatorFile();
            prefix = "";
        } else {
            owned = null;
            operatorFile = options.clusterFile;
            prefix = "bench-" + HexFormat.of().toHexDigits(new SplittableRandom().nextInt()) + "/";
        }
        if (options.generatorCpus != null) {
            Processes.setOwnCpus(options.generatorCpus);
        }
        if (options.mayBeForming) {
            Progress.printLine("waiting up to %d s for the cluster to respond", FORMATION_TIMEOUT_SECONDS);
            client = PostriderClient.connect(ClusterFile.read(operatorFile), FORMATION_TIMEOUT_SECONDS * 1000L);
        } else {
            client = PostriderClient.connect(operatorFile);
        }
    }

    /** Returns the number of sender threads, each with its own client, that {@code rate} needs. */
    public static int chooseThreadCount(long rate) {
        return Math.clamp(Math.ceilDiv(rate, MESSAGES_PER_SECOND_PER_THREAD), 1, MAX_DEFAULT_THREAD_COUNT);
    }

    public PostriderClient getClient() {
        return client;
    }

    /** Returns the prefix of all mailbox names. It is unique to the run if other applications may use the cluster. */
    public String getPrefix() {
        return prefix;
    }

    public Optional<OwnedCluster> findOwnedCluster() {
        return Optional.ofNullable(owned);
    }

    public LoadContext createLoadContext(int threadCount, long seed) {
        return new LoadContext(operatorFile, client, threadCount, seed, gate);
    }

    /** Returns the sites that have a live node or, if there is only one, its machines. {@code site-2} precedes {@code site-10}. */
    public List<Target> listLocations() {
        List<String> sites = listLabels(NodeInfo::site);
        return sites.size() > 1
                ? sites.stream().map(Target::ofSite).toList()
                : listLabels(NodeInfo::machine).stream().map(Target::ofMachine).toList();
    }

    public MailboxDescription describeMailbox(String mailbox) {
        return client.describeMailbox(mailbox).join().orElseThrow().description();
    }

    /** Returns the CPU time of all server processes so far, or NaN if they are not this scenario's. */
    public double readServerCpuSeconds() {
        return owned == null ? Double.NaN : owned.getMonitor().readCpuSeconds();
    }

    /** Waits until every shard has all its replicas and, if {@code settled}, is led by its preferred node. */
    public void waitUntilRecovered(boolean settled) {
        long startMicros = RunClock.getMicros();
        ClusterStatus status = client.getStatus().join();
        while (!status.degradedShards().isEmpty() || (settled && !status.settled())) {
            if (RunClock.getMicros() - startMicros > RECOVERY_TIMEOUT_MICROS) {
                throw new IllegalStateException("cluster did not recover within %d s: settled=%b, reasons=%s"
                        .formatted(RECOVERY_TIMEOUT_MICROS / RunClock.SECOND, status.settled(), status.reasons()));
            }
            RunClock.sleepFor(250 * RunClock.MILLISECOND);
            status = client.getStatus().join();
        }
        Progress.printLine("recovered after %.0f ms", RunClock.toMillis(RunClock.getMicros() - startMicros));
    }

    /** Waits until at least {@code nodeCount} nodes are up and lead their shards, and every shard has all its replicas. */
    public void waitUntilComplete(int nodeCount) {
        long startMicros = RunClock.getMicros();
        for (Optional<String> reason = findIncompleteReason(nodeCount);
                reason.isPresent();
                reason = findIncompleteReason(nodeCount)) {
            if (RunClock.getMicros() - startMicros > FORMATION_TIMEOUT_SECONDS * RunClock.SECOND) {
                throw new IllegalStateException(
                        "the cluster is incomplete after " + FORMATION_TIMEOUT_SECONDS + " s: " + reason.get());
            }
            Progress.printLine("waiting for the cluster: %.200s", reason.get());
            // Each status request reaches every node.
            RunClock.sleepFor(Math.clamp(nodeCount / 20, 2, 10) * RunClock.SECOND);
        }
        Progress.printLine(
                "the cluster is complete after %d s", (RunClock.getMicros() - startMicros) / RunClock.SECOND);
    }

    private Optional<String> findIncompleteReason(int nodeCount) {
        return client.getStatus()
                .thenApply(status -> {
                    long upCount =
                            status.nodes().stream().filter(NodeStatus::isUp).count();
                    List<String> downMachines = status.nodes().stream()
                            .filter(node -> !node.isUp())
                            .map(node -> node.info().machine())
                            .distinct()
                            .toList();
                    return upCount >= nodeCount
                                    && status.settled()
                                    && status.degradedShards().isEmpty()
                            ? Optional.<String>empty()
                            : Optional.of("%d of %d nodes up, %d degraded shards, settled=%b, down=%s"
                                    .formatted(
                                            upCount,
                                            nodeCount,
                                            status.degradedShards().size(),
                                            status.settled(),
                                            downMachines));
                })
                .exceptionally(failure -> Optional.of(failure.toString()))
                .join();
    }

    /** Ends a scenario that ran to completion: reports the servers' memory, or removes its mailboxes. */
    public void finishScenario(Report report) {
        if (owned != null) {
            owned.checkProcesses(gate);
            report.addFigure("peakRssMiB", owned.getMonitor().getPeakRssMiB());
        } else if (gate.isExact()) {
            // Deleting can take minutes on a large cluster, and its failure would discard the figures.
            Progress.printLine("deleting the mailboxes of an exact run with the figures %s", report);
            client.deleteMailbox(Selector.of(prefix + "*"), true).join();
        }
        finished = true;
    }

    @Override
    public void close() {
        client.close();
        boolean failed = !finished || !gate.isExact();
        if (owned != null) {
            owned.stopCluster(failed);
        } else if (failed) {
            Progress.printLine("kept the mailboxes %s*", prefix);
        }
    }

    private List<String> listLabels(Function<NodeInfo, String> getLabel) {
        return client.listNodes().join().stream()
                .filter(NodeStatus::isUp)
                .map(NodeStatus::info)
                .map(getLabel)
                .distinct()
                .sorted(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
                .toList();
    }
}
