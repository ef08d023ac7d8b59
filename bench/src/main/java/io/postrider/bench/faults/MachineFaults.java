package io.postrider.bench.faults;

import io.postrider.bench.cluster.OwnedCluster;
import io.postrider.bench.load.RunClock;
import io.postrider.server.local.Directories;
import io.postrider.server.local.LocalCluster;
import io.postrider.server.local.LocalClusterOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The faults whose cost in latency {@code bench failover} measures. Each lasts for a given time and loses no data. */
public final class MachineFaults implements AutoCloseable {

    private final PartitionProxy proxy = new PartitionProxy();
    private final Path markerDirectory;

    /** What happens to a machine. */
    public enum Kind {
        NONE,
        KILL,
        FREEZE,
        /** Frozen for 1 s of every 4 s. */
        FLAPPING,
        /** Frozen for 150 ms of every 200 ms. */
        STARVATION,
        SLOW_DISK,
        /** No traffic with the other machines. Clients still reach it. */
        ISOLATION,
        /** No traffic with the next machine. */
        LOST_LINK,
        SLOW_NETWORK,
        LOW_BANDWIDTH;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    public MachineFaults() throws IOException {
        markerDirectory = Files.createTempDirectory("postrider-faults-");
    }

    /** Returns the JVM options that the nodes need for {@code kinds}. */
    public List<String> createJvmOptions(List<Kind> kinds) throws IOException {
        return kinds.contains(Kind.SLOW_DISK) ? List.of(SlowDiskAgent.createJvmOption(markerDirectory)) : List.of();
    }

    /** Routes the nodes' traffic through the proxy only if one of {@code kinds} needs it, because that costs CPU time. */
    public void configureLinks(List<Kind> kinds, LocalClusterOptions settings) {
        if (!Collections.disjoint(
                kinds, List.of(Kind.ISOLATION, Kind.LOST_LINK, Kind.SLOW_NETWORK, Kind.LOW_BANDWIDTH))) {
            settings.setLinkRouter((source, destination) -> proxy.openRoute(
                    new PartitionProxy.Direction(source.machineIndex(), destination.machineIndex()),
                    destination.port()));
        }
    }

    /** Starts the fault, ends it at {@code endMicros}, and then returns. */
    public void injectFault(OwnedCluster cluster, Kind kind, int machineIndex, long endMicros) {
        LocalCluster processes = cluster.getProcesses();
        int nextIndex = (machineIndex + 1) % cluster.getMachineCount();
        switch (kind) {
            case NONE -> {}
            case KILL -> processes.killMachine(machineIndex);
            case FREEZE -> processes.pauseMachine(machineIndex);
            case FLAPPING -> pauseRepeatedly(processes, machineIndex, 1000, 3000, endMicros);
            case STARVATION -> pauseRepeatedly(processes, machineIndex, 150, 50, endMicros);
            case SLOW_DISK -> listMarkerFiles(processes, machineIndex).forEach(MachineFaults::createFile);
            case ISOLATION -> proxy.setBlocked(direction -> direction.crossesBoundaryOf(machineIndex));
            case LOST_LINK ->
                proxy.setBlocked(direction ->
                        direction.crossesBoundaryOf(machineIndex) && direction.crossesBoundaryOf(nextIndex));
            case SLOW_NETWORK -> proxy.setDelayed(direction -> direction.crossesBoundaryOf(machineIndex));
            case LOW_BANDWIDTH -> proxy.setThrottled(direction -> direction.crossesBoundaryOf(machineIndex));
        }
        RunClock.sleepUntil(endMicros);
        proxy.setBlocked(_ -> false);
        proxy.setDelayed(_ -> false);
        proxy.setThrottled(_ -> false);
        listMarkerFiles(processes, machineIndex).filter(Files::exists).forEach(Directories::deleteTree);
        processes.resumeMachine(machineIndex);
        processes.restartMachine(machineIndex);
    }

    @Override
    public void close() {
        proxy.close();
        Directories.deleteTree(markerDirectory);
    }

    private static void pauseRepeatedly(
            LocalCluster processes, int machineIndex, long pauseMs, long runMs, long endMicros) {
        while (RunClock.getMicros() + pauseMs * RunClock.MILLISECOND < endMicros) {
            processes.pauseMachine(machineIndex);
            RunClock.sleepFor(pauseMs * RunClock.MILLISECOND);
            processes.resumeMachine(machineIndex);
            RunClock.sleepUntil(Math.min(endMicros, RunClock.getMicros() + runMs * RunClock.MILLISECOND));
        }
    }

    private Stream<Path> listMarkerFiles(LocalCluster processes, int machineIndex) {
        return processes.listNodes().stream()
                .filter(node -> node.machineIndex() == machineIndex)
                .flatMap(node -> processes.findProcess(node).stream())
                .map(process -> SlowDiskAgent.getMarkerFile(markerDirectory, process));
    }

    private static void createFile(Path file) {
        try {
            Files.createFile(file);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
