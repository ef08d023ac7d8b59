package io.postrider.bench.faults;

import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.cluster.OwnedCluster;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.RunClock;
import io.postrider.server.local.Directories;
import io.postrider.server.local.LocalCluster;
import io.postrider.server.local.LocalNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;

/**
 * Injects faults into one machine at a time, and waits until every shard has all its replicas before the next. The
 * kinds come in shuffled rounds, so that a run of modest length has each of them.
 */
public final class FaultInjector {
    private static final long MIN_DURATION_MICROS = 200 * RunClock.MILLISECOND;
    private static final long MAX_DURATION_MICROS = 4 * RunClock.SECOND;

    private final BenchCluster cluster;
    private final OwnedCluster owned;
    private final LocalCluster processes;
    private final PartitionProxy proxy;
    private final SplittableRandom random;

    /** What happens to a machine. */
    public enum Fault {
        /** SIGKILL, and a restart some time later. */
        KILL,
        /** SIGSTOP, and SIGCONT some time later. */
        PAUSE,
        /** SIGTERM and an immediate restart. */
        RESTART,
        /** SIGKILL, and a restart from an earlier copy of the data directory. */
        OLD_DISK,
        /** SIGKILL, and a restart without the data directory. */
        EMPTY_DISK,
        /** No traffic with the other machines, or only one way, or none with one of them. Clients still reach it. */
        PARTITION;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    public FaultInjector(BenchCluster cluster, PartitionProxy proxy, long seed) {
        this.cluster = cluster;
        this.proxy = proxy;
        owned = cluster.findOwnedCluster().orElseThrow();
        processes = owned.getProcesses();
        random = new SplittableRandom(seed);
    }

    /** Starts faults until {@code endMicros}, and returns when the cluster has recovered from the last. */
    public void injectFaults(List<Fault> kinds, long endMicros, ObjIntConsumer<Fault> listener) {
        List<Fault> round = new ArrayList<>();
        while (RunClock.getMicros() < endMicros) {
            if (round.isEmpty()) {
                round.addAll(kinds);
                Collections.shuffle(round, random);
            }
            Fault fault = round.removeLast();
            int machineIndex = random.nextInt(owned.getMachineCount());
            long durationMicros = random.nextLong(MIN_DURATION_MICROS, MAX_DURATION_MICROS);
            Progress.printLine(
                    "fault %s on machine-%d for %.0f ms", fault, machineIndex, RunClock.toMillis(durationMicros));
            listener.accept(fault, machineIndex);
            injectFault(fault, machineIndex, durationMicros);
            cluster.waitUntilRecovered(false);
            RunClock.sleepFor(random.nextLong(2 * RunClock.SECOND));
        }
    }

    private void injectFault(Fault fault, int machineIndex, long durationMicros) {
        switch (fault) {
            case KILL -> restartAfter(machineIndex, () -> RunClock.sleepFor(durationMicros));
            case PAUSE -> resumeAfter(machineIndex, () -> RunClock.sleepFor(durationMicros));
            case RESTART -> {
                processes.stopMachine(machineIndex);
                processes.restartMachine(machineIndex);
            }
            case OLD_DISK -> restoreOldDisk(machineIndex, durationMicros);
            case EMPTY_DISK ->
                restartAfter(
                        machineIndex, () -> listDataDirectories(machineIndex).forEach(Directories::deleteTree));
            case PARTITION -> {
                proxy.setBlocked(choosePartition(machineIndex));
                RunClock.sleepFor(durationMicros);
                proxy.setBlocked(_ -> false);
            }
        }
    }

    private void restartAfter(int machineIndex, Runnable whileDown) {
        processes.killMachine(machineIndex);
        whileDown.run();
        processes.restartMachine(machineIndex);
    }

    private void resumeAfter(int machineIndex, Runnable whilePaused) {
        processes.pauseMachine(machineIndex);
        whilePaused.run();
        processes.resumeMachine(machineIndex);
    }

    private void restoreOldDisk(int machineIndex, long ageMicros) {
        Map<Path, Path> copies = new LinkedHashMap<>();
        for (Path directory : listDataDirectories(machineIndex)) {
            copies.put(directory, owned.getDirectory().resolve("old-disk-" + copies.size()));
        }
        resumeAfter(machineIndex, () -> {
            // System calls that were in progress at the signal finish first.
            RunClock.sleepFor(MIN_DURATION_MICROS);
            copies.forEach(Directories::copyTree);
        });
        RunClock.sleepFor(ageMicros);
        restartAfter(
                machineIndex,
                () -> copies.forEach((directory, copy) -> {
                    Directories.deleteTree(directory);
                    Directories.copyTree(copy, directory);
                    Directories.deleteTree(copy);
                }));
    }

    private Predicate<PartitionProxy.Direction> choosePartition(int machineIndex) {
        int neighborIndex = (machineIndex + 1) % owned.getMachineCount();
        Predicate<PartitionProxy.Direction> outbound = direction -> direction.sourceMachine() == machineIndex;
        Predicate<PartitionProxy.Direction> inbound = direction -> direction.destinationMachine() == machineIndex;
        String shape = List.of("outbound", "inbound", "one link", "all links", "all links")
                .get(random.nextInt(5));
        Progress.printLine("blocking %s", shape);
        return switch (shape) {
            case "outbound" -> outbound;
            case "inbound" -> inbound;
            case "one link" ->
                outbound.or(inbound)
                        .and(direction -> direction.sourceMachine() == neighborIndex
                                || direction.destinationMachine() == neighborIndex);
            default -> outbound.or(inbound);
        };
    }

    private List<Path> listDataDirectories(int machineIndex) {
        return processes.listNodes().stream()
                .filter(node -> node.machineIndex() == machineIndex)
                .map(LocalNode::dataDirectory)
                .toList();
    }
}
