package io.postrider.bench.faults;

import io.postrider.bench.cluster.OwnedCluster;
import io.postrider.bench.load.RunClock;
import io.postrider.server.local.Directories;
import io.postrider.server.local.LocalCluster;
import io.postrider.server.local.LocalClusterOptions;
import io.postrider.server.local.LocalNode;
import io.postrider.transport.Addresses;
import io.postrider.transport.ClusterFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The faults whose cost in latency {@code bench failover} measures. Each lasts for a given time and loses no data. */
public final class MachineFaults implements AutoCloseable {

    /** The sites of a cluster for the faults that affect one. Machine {@code i} is at site {@code i % SITE_COUNT}. */
    public static final int SITE_COUNT = 3;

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
        LOW_BANDWIDTH,
        /** No traffic between the machines and senders of its site and all others. */
        REGION_CUT,
        /** It is killed together with another machine of its site, which takes that site's quorum. */
        TWO_MACHINES,
        /** All machines of its site are killed. The site's senders continue. */
        SITE_LOSS;

        public boolean affectsSite() {
            return this == REGION_CUT || this == TWO_MACHINES || this == SITE_LOSS;
        }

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

    /** Routes the nodes' traffic through the proxy only if that is needed, because it costs CPU time. */
    public void configureLinks(List<Kind> kinds, int regionRoundTripMs, LocalClusterOptions settings) {
        settings.setRegionPerSite(regionRoundTripMs > 0);
        proxy.setBaseDelayMicros(direction -> isSameSite(direction.sourceMachine(), direction.destinationMachine())
                ? 0
                : regionRoundTripMs * RunClock.MILLISECOND / 2);
        if (regionRoundTripMs > 0
                || !Collections.disjoint(
                        kinds,
                        List.of(
                                Kind.ISOLATION,
                                Kind.LOST_LINK,
                                Kind.SLOW_NETWORK,
                                Kind.LOW_BANDWIDTH,
                                Kind.REGION_CUT))) {
            proxy.routeLinks(settings);
        }
    }

    /** Returns a copy of {@code clusterFile} for each site, whose clients reach the nodes as that site's first machine does. */
    public List<Path> writeSenderFiles(OwnedCluster cluster, Path clusterFile) {
        List<Path> files = new ArrayList<>();
        for (int siteIndex = 0; siteIndex < SITE_COUNT; siteIndex++) {
            Map<String, String> routes = new TreeMap<>();
            for (LocalNode node : cluster.getProcesses().listNodes()) {
                int port = proxy.openRoute(new PartitionProxy.Direction(siteIndex, node.machineIndex()), node.port());
                routes.put(
                        node.getAddress(),
                        Addresses.formatAddress(InetAddress.getLoopbackAddress().getHostAddress(), port));
            }
            files.add(cluster.getDirectory().resolve("senders-" + siteIndex + ".json"));
            ClusterFile.read(clusterFile).withRoutes(routes).write(files.getLast());
        }
        return files;
    }

    /** Starts the fault, ends it at {@code endMicros}, and then returns. */
    public void injectFault(OwnedCluster cluster, Kind kind, int machineIndex, long endMicros) {
        LocalCluster processes = cluster.getProcesses();
        int nextIndex = (machineIndex + 1) % cluster.getMachineCount();
        int neighborIndex = (machineIndex + SITE_COUNT) % cluster.getMachineCount();
        int[] siteIndexes = IntStream.range(0, cluster.getMachineCount())
                .filter(index -> isSameSite(index, machineIndex))
                .toArray();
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
            case REGION_CUT ->
                proxy.setBlocked(direction -> isSameSite(direction.sourceMachine(), machineIndex)
                        != isSameSite(direction.destinationMachine(), machineIndex));
            case TWO_MACHINES -> List.of(machineIndex, neighborIndex).forEach(processes::killMachine);
            case SITE_LOSS -> Arrays.stream(siteIndexes).forEach(processes::killMachine);
        }
        RunClock.sleepUntil(endMicros);
        proxy.setBlocked(_ -> false);
        proxy.setDelayed(_ -> false);
        proxy.setThrottled(_ -> false);
        listMarkerFiles(processes, machineIndex).filter(Files::exists).forEach(Directories::deleteTree);
        processes.resumeMachine(machineIndex);
        Arrays.stream(siteIndexes).forEach(processes::restartMachine);
    }

    private static boolean isSameSite(int machineIndex, int otherIndex) {
        return machineIndex % SITE_COUNT == otherIndex % SITE_COUNT;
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
