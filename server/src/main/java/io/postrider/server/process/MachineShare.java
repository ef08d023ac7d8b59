package io.postrider.server.process;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The cores and memory that one node may use, from which its JVM options and thread counts follow.
 *
 * @param isDeployed whether sustained throughput matters more than the first minute, unlike in a local cluster
 */
public record MachineShare(double coreCount, long memoryBytes, boolean isDeployed) {
    private static final long MIN_HEAP_MIB = 256;
    private static final long MAX_HEAP_MIB = 12 << 10;
    /** Up to this heap size a full collection by one thread is shorter than an election timeout. */
    private static final long MAX_SERIAL_HEAP_MIB = 1 << 10;

    /** G1's default regions for such a heap make a frame of entries humongous, and those start marking cycles. */
    private static final long MAX_SMALL_REGION_HEAP_MIB = 4 << 10;

    /** Page faults on untouched heap triple the pauses on a virtual machine. With fewer cores, start-up time matters more. */
    private static final int MIN_PRE_TOUCH_CORE_COUNT = 4;

    private static final int PRE_TOUCH_ARRAY_BYTES = (64 << 20) - 64;

    /**
     * Most survivors are long-lived mailbox state, so they are copied only once. The low time ratio keeps G1 from expanding
     * the heap after slow pauses, because untouched memory makes the next ones slower. See journal/garbage-collection.md.
     */
    private static final List<String> G1_OPTIONS =
            List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=5", "-XX:MaxTenuringThreshold=0", "-XX:GCTimeRatio=2");

    /**
     * This code runs once per frame, also for the heartbeats of an idle node. Inlining it into each of its callers would cost
     * the compiler more time than it saves. See journal/idle-cpu.md.
     */
    private static final List<String> METHODS_WITHOUT_INLINING = List.of(
            "io.netty.channel.*::fire*",
            "io.netty.channel.*::write*",
            "io.netty.channel.*::flush*",
            "io.netty.channel.*::do*",
            "io.netty.channel.*::epoll*",
            "io.netty.channel.*::remove*",
            "io.netty.channel.*::processReady",
            "io.netty.buffer.*::allocate*",
            "io.netty.buffer.*::deallocate",
            "io.netty.*::run*",
            "io.netty.*::schedule*",
            "io.netty.*::execute*",
            "io.postrider.transport.*::run*",
            "io.postrider.transport.*::send*",
            "io.postrider.transport.*::flush*",
            "io.postrider.replication.*::on*",
            "io.postrider.replication.*::send*",
            "io.postrider.replication.wire.*::*code*");

    private static final int MIN_SHORT_PAUSE_CORE_COUNT = 8;

    /**
     * For busy nodes with few collector threads, whose marking cannot keep up if log entries in flight are promoted. Those
     * die in the survivor space of a large young generation instead. See journal/heap-expansion.md.
     */
    private static final List<String> LONGER_PAUSE_OPTIONS =
            List.of("-XX:MaxGCPauseMillis=10", "-XX:MaxTenuringThreshold=1", "-XX:SurvivorRatio=3");

    /**
     * For nodes that outnumber the cores. The C2 compiler would take the core from the event loops for
     * minutes, and a small young generation keeps pauses short. See journal/scale-machines.md.
     */
    private static final List<String> SHARED_CORE_OPTIONS = List.of(
            "-XX:TieredStopAtLevel=1", "-XX:CompileThresholdScaling=0.1", "-Xmn12m", "-XX:MaxTenuringThreshold=1");

    /**
     * For deployed nodes that have a third of a core or more, but less than one. C2 triples the speed of the JavaScript
     * interpreter, and these limits make it cheap to run. See journal/scale-machines.md and journal/hot-mailbox.md.
     */
    private static final List<String> DEPLOYED_SHARED_CORE_OPTIONS = List.of(
            "-XX:Tier0InvokeNotifyFreqLog=4",
            "-XX:Tier3InvocationThreshold=20",
            "-XX:Tier3MinInvocationThreshold=10",
            "-XX:Tier3CompileThreshold=200",
            "-XX:FreqInlineSize=50",
            "-XX:InlineSmallCode=500",
            "-XX:MaxInlineLevel=6",
            "-XX:LoopOptsCount=5",
            "-XX:LoopUnrollLimit=0",
            "-D" + CompilerPriority.ENABLED_PROPERTY + "=true",
            // Ordinary traffic reaches this, so the code is usually compiled before a hot mailbox arrives.
            "-Dpostrider.compilationThreshold=200000",
            // Graal's thread then never exits, and so keeps its priority.
            "-Dpolyglot.engine.CompilerIdleDelay=0",
            // The low thresholds above would have C1 compile most of Graal.
            "-XX:CompileCommand=quiet",
            "-XX:CompileCommand=CompileThresholdScaling,jdk.graal.*::*,20.0",
            "-XX:CompileCommand=CompileThresholdScaling,jdk.vm.ci.*::*,20.0",
            "-Xmn40m",
            "-XX:MaxTenuringThreshold=1");

    public MachineShare(double coreCount, long memoryBytes) {
        this(coreCount, memoryBytes, false);
    }

    public MachineShare asDeployed() {
        return new MachineShare(coreCount, memoryBytes, true);
    }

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

    /**
     * Touches the initial heap by filling it with arrays. {@code -XX:+AlwaysPreTouch}
     * would also touch each later expansion of the heap, in a pause longer than an election timeout.
     */
    static void preTouchHeap() {
        Runtime runtime = Runtime.getRuntime();
        if (runtime.availableProcessors() >= MIN_PRE_TOUCH_CORE_COUNT) {
            List<byte[]> arrays = LongStream.range(0, runtime.freeMemory() * 9 / 10 / PRE_TOUCH_ARRAY_BYTES)
                    .parallel()
                    .mapToObj(_ -> new byte[PRE_TOUCH_ARRAY_BYTES])
                    .collect(Collectors.toCollection(ArrayList::new));
            arrays.clear();
            // Frees the arrays, and reverts any expansion that they caused.
            System.gc();
        }
    }

    /** Returns the options for heap, threads and collector, followed by {@code overrides}, which take precedence. */
    List<String> createJvmOptions(List<String> overrides) {
        // The rest is for message pages, socket buffers, compiled code, the page cache and other programs.
        long heapMib = Math.clamp((memoryBytes >> 20) * 3 / 8, MIN_HEAP_MIB, MAX_HEAP_MIB);
        int processorCount = Math.max(1, (int) coreCount);
        List<String> options = new ArrayList<>(List.of(
                "-XX:ActiveProcessorCount=" + processorCount,
                "-XX:MetaspaceSize=256m",
                "-XX:+UseCompactObjectHeaders",
                // The default table grows too late for the classes that a node loads; see journal/restart-time.md.
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:SymbolTableSize=524288"));
        if (System.getProperty("os.name").equals("Linux")) {
            options.add("-XX:+UseTransparentHugePages");
            // Otherwise glibc keeps the largest working memory that each compiler thread has ever had.
            options.add("-XX:TrimNativeHeapInterval=300000");
        }
        boolean hasDefaultHeap = overrides.stream().noneMatch(option -> option.startsWith("-Xmx"));
        long initialHeapMib = heapMib / 4;
        if (hasDefaultHeap) {
            options.addAll(List.of("-Xmx" + heapMib + "m", "-Xms" + initialHeapMib + "m"));
            if (heapMib > MAX_SERIAL_HEAP_MIB && heapMib <= MAX_SMALL_REGION_HEAP_MIB) {
                options.add("-XX:G1HeapRegionSize=4m");
            }
        }
        if (overrides.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
            options.addAll(
                    processorCount == 1 && heapMib <= MAX_SERIAL_HEAP_MIB ? List.of("-XX:+UseSerialGC") : G1_OPTIONS);
            if (processorCount >= MIN_PRE_TOUCH_CORE_COUNT && processorCount < MIN_SHORT_PAUSE_CORE_COUNT) {
                options.addAll(LONGER_PAUSE_OPTIONS);
                if (hasDefaultHeap) {
                    options.add("-XX:NewSize=" + initialHeapMib * 3 / 10 + "m");
                }
            }
        }
        if (coreCount < 1) {
            options.addAll(isDeployed && coreCount >= 1.0 / 3 ? DEPLOYED_SHARED_CORE_OPTIONS : SHARED_CORE_OPTIONS);
        } else {
            options.add("-XX:CompileCommand=quiet");
            METHODS_WITHOUT_INLINING.forEach(pattern -> options.add("-XX:CompileCommand=dontinline," + pattern));
        }
        options.addAll(overrides);
        return options;
    }
}
