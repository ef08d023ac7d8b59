package io.postrider.bench.cluster;

import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.RunClock;
import io.postrider.server.local.Directories;
import io.postrider.server.local.LocalCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The CPU time, memory and disk use of a local cluster's processes, across their restarts. */
public final class ServerMonitor {
    private static final long SAMPLE_PERIOD_MICROS = 500 * RunClock.MILLISECOND;

    private final LocalCluster cluster;
    private final Map<Long, Double> cpuSecondsByPid = new HashMap<>();
    private long peakRssMiB;

    ServerMonitor(LocalCluster cluster) {
        this.cluster = cluster;
    }

    public List<ProcessHandle> listProcesses() {
        return cluster.listNodes().stream()
                .flatMap(node -> cluster.findProcess(node).stream())
                .filter(ProcessHandle::isAlive)
                .toList();
    }

    /** Returns the total so far. A process that has exited counts with its last sample. */
    synchronized double readCpuSeconds() {
        listProcesses().stream()
                .flatMap(Processes::listProcessTree)
                .forEach(process -> cpuSecondsByPid.merge(process.pid(), Processes.readCpuSeconds(process), Math::max));
        return cpuSecondsByPid.values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
    }

    public synchronized long readRssMiB() {
        long rssMiB = listProcesses().stream()
                .flatMap(Processes::listProcessTree)
                .mapToLong(Processes::readRssMiB)
                .sum();
        peakRssMiB = Math.max(peakRssMiB, rssMiB);
        return rssMiB;
    }

    public long measureDiskMiB() {
        return cluster.listNodes().stream()
                        .mapToLong(node ->
                                Directories.measureBytes(node.dataDirectory().toFile()))
                        .sum()
                >> 20;
    }

    /** Stops each node in turn for a full garbage collection. */
    public long measureLiveHeapBytes() {
        return listProcesses().stream()
                .mapToLong(Processes::measureLiveHeapBytes)
                .sum();
    }

    synchronized long getPeakRssMiB() {
        return peakRssMiB;
    }

    void runSampling(BackgroundTask task) {
        do {
            readCpuSeconds();
            readRssMiB();
        } while (task.sleepFor(SAMPLE_PERIOD_MICROS));
    }
}
