package io.postrider.server.process;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** The cores and memory that one node may use, from which its JVM options and thread counts follow. */
public record MachineShare(double coreCount, long memoryBytes) {
    private static final long MIN_HEAP_MIB = 256;
    private static final long MAX_HEAP_MIB = 12 << 10;
    /** Up to this heap size a full collection by one thread is shorter than an election timeout. */
    private static final long MAX_SERIAL_HEAP_MIB = 1 << 10;

    /**
     * For nodes that outnumber the cores. The C2 compiler would take the core from the event loops for
     * minutes, and a small young generation keeps pauses short. See journal/scale-machines.md.
     */
    private static final List<String> SHARED_CORE_OPTIONS = List.of(
            "-XX:TieredStopAtLevel=1", "-XX:CompileThresholdScaling=0.1", "-Xmn12m", "-XX:MaxTenuringThreshold=1");

    /** Divides {@code coreCount} cores and this machine's memory, or its container's, among {@code nodeCount} nodes. */
    public static MachineShare divideMachine(int coreCount, int nodeCount) {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return new MachineShare((double) coreCount / nodeCount, memoryBytes / nodeCount);
    }

    /** More loops than this would only make batches smaller: handlers and disk writes have threads of their own. */
    static int chooseLoopCount(int coreCount) {
        return coreCount < 4 ? Math.max(1, coreCount - 1) : Math.clamp(coreCount / 3, 4, 8);
    }

    /** Returns the options for heap, threads and collector, followed by {@code overrides}, which take precedence. */
    List<String> createJvmOptions(List<String> overrides) {
        // The rest is for message pages, socket buffers, compiled code, the page cache and other programs.
        long heapMib = Math.clamp((memoryBytes >> 20) * 3 / 8, MIN_HEAP_MIB, MAX_HEAP_MIB);
        int processorCount = Math.max(1, (int) coreCount);
        List<String> options = new ArrayList<>(List.of(
                "-XX:ActiveProcessorCount=" + processorCount,
                "-XX:MetaspaceSize=256m",
                "-XX:+UseCompactObjectHeaders"));
        if (System.getProperty("os.name").equals("Linux")) {
            options.add("-XX:+UseTransparentHugePages");
        }
        if (overrides.stream().noneMatch(option -> option.startsWith("-Xmx"))) {
            options.addAll(List.of("-Xmx" + heapMib + "m", "-Xms" + Math.min(heapMib / 4, 1024) + "m"));
        }
        if (overrides.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
            options.addAll(
                    processorCount == 1 && heapMib <= MAX_SERIAL_HEAP_MIB
                            ? List.of("-XX:+UseSerialGC")
                            : List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20"));
        }
        if (coreCount < 1) {
            options.addAll(SHARED_CORE_OPTIONS);
        }
        options.addAll(overrides);
        return options;
    }
}
