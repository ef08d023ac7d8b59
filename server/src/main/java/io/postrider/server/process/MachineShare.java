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
 * @param isSecondary whether the node only shares the core of a primary node
 */
public record MachineShare(double coreCount, long memoryBytes, boolean isSecondary) {
    /** The boolean system property that marks a secondary node. */
    static final String SECONDARY_PROPERTY = "postrider.secondary";

    /** The memory of a node without mailboxes, including its worker process. */
    private static final long IDLE_NODE_BYTES = 256L << 20;

    private static final long MIN_HEAP_MIB = 256;
    private static final long MAX_HEAP_MIB = 12 << 10;
    /** G1's default regions for heaps in this range make a frame of entries humongous, and those start marking cycles. */
    private static final long MIN_SMALL_REGION_HEAP_MIB = 1 << 10;

    private static final long MAX_SMALL_REGION_HEAP_MIB = 4 << 10;

    /** Page faults on untouched heap triple the pauses on a virtual machine. With fewer cores, start-up time matters more. */
    private static final int MIN_PRE_TOUCH_CORE_COUNT = 4;

    private static final int PRE_TOUCH_ARRAY_BYTES = (64 << 20) - 64;

    /**
     * Most survivors are long-lived mailbox state, so they are copied only once. The low time ratio keeps G1 from expanding
     * the heap after slow pauses, because untouched memory makes the next ones slower. See journal/design/garbage-collection.md.
     */
    private static final List<String> G1_OPTIONS =
            List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=5", "-XX:MaxTenuringThreshold=0", "-XX:GCTimeRatio=2");

    /**
     * This code runs once per frame, also for the heartbeats of an idle node. Inlining it into each of its callers would cost
     * the compiler more time than it saves. See journal/design/idle-cpu.md.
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
     * For nodes with few collector threads. If log entries in flight are promoted, marking cannot keep up, and pauses touch
     * new memory. They die in the survivor space of a large young generation instead. See journal/design/heap-expansion.md.
     */
    private static final List<String> SURVIVOR_OPTIONS = List.of("-XX:MaxTenuringThreshold=1", "-XX:SurvivorRatio=3");

    /** A larger young generation that is not pre-touched has pauses above 100 ms. See journal/measurements/workload-shapes.md. */
    private static final long MAX_UNTOUCHED_YOUNG_MIB = 128;

    /**
     * For a node with at most one core. The C2 compiler would take the core from the event loop for minutes, and a small
     * young generation keeps pauses short. The last two options keep the code cache from starting full collections. See
     * journal/measurements/scale-machines.md.
     */
    private static final List<String> ONE_CORE_OPTIONS = List.of(
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:CompileThresholdScaling=0.1",
            "-Xmn12m",
            "-XX:MaxTenuringThreshold=1",
            "-XX:ReservedCodeCacheSize=240m",
            "-XX:SweeperThreshold=90");

    /**
     * For a node that has a whole core and may be busy. Log entries in flight die in the survivor spaces, and no message waits
     * for a page fault. The code of a move runs rarely, so only low thresholds compile it. See journal/design/one-core-jvm.md.
     */
    private static final List<String> WHOLE_CORE_OPTIONS = List.of(
            "-XX:CompileThresholdScaling=0.02",
            // The compiler yields to messages. The JVM warns of missing privileges, which a lower priority does not
            // need.
            "-XX:ThreadPriorityPolicy=1",
            "-XX:-PrintWarnings",
            "-Xms128m",
            "-Xmn48m",
            "-XX:SurvivorRatio=4",
            "-XX:MaxTenuringThreshold=2",
            "-XX:TargetSurvivorRatio=90",
            "-XX:+AlwaysPreTouch");

    public MachineShare(double coreCount, long memoryBytes) {
        this(coreCount, memoryBytes, false);
    }

    /**
     * Returns the share of one of the {@code nodeCount} nodes of the machine that this share describes. One node per core is
     * primary. A secondary node may grow to an equal part of the memory, but the primary nodes assume that it stays idle.
     */
    public MachineShare computeNodeShare(int nodeIndex, int nodeCount) {
        int primaryCount = Math.clamp((int) coreCount, 1, nodeCount);
        long equalBytes = memoryBytes / nodeCount;
        if (nodeIndex >= primaryCount) {
            return new MachineShare(coreCount / nodeCount, equalBytes, true);
        }
        long secondaryBytes = (nodeCount - primaryCount) * Math.min(equalBytes, IDLE_NODE_BYTES);
        return new MachineShare(coreCount / primaryCount, (memoryBytes - secondaryBytes) / primaryCount);
    }

    /** Divides {@code coreCount} cores and this machine's memory, or its container's, into {@code partCount} parts. */
    public static MachineShare divideMachine(int coreCount, int partCount) {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return new MachineShare((double) coreCount / partCount, memoryBytes / partCount);
    }

    /** More loops than this would only make batches smaller: handlers and disk writes have threads of their own. */
    static int chooseLoopCount(int coreCount) {
        return coreCount < 4 ? Math.max(1, coreCount - 1) : Math.clamp(coreCount / 3, 4, 8);
    }

    /** Returns whether {@link #preTouchHeap} makes the initial heap of this process resident. */
    static boolean isHeapPreTouched() {
        return Runtime.getRuntime().availableProcessors() >= MIN_PRE_TOUCH_CORE_COUNT;
    }

    /**
     * Touches the initial heap by filling it with arrays. {@code -XX:+AlwaysPreTouch}
     * would also touch each later expansion of the heap, in a pause longer than an election timeout.
     */
    static void preTouchHeap() {
        Runtime runtime = Runtime.getRuntime();
        if (isHeapPreTouched()) {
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
    List<String> createJvmOptions(List<String> overrides, boolean isRestart) {
        // The rest is for message pages, socket buffers, compiled code, the page cache and other programs.
        long heapMib = Math.clamp((memoryBytes >> 20) * 3 / 8, MIN_HEAP_MIB, MAX_HEAP_MIB);
        int processorCount = Math.max(1, (int) coreCount);
        List<String> options = new ArrayList<>(List.of(
                "-XX:ActiveProcessorCount=" + processorCount,
                "-XX:MetaspaceSize=256m",
                "-XX:+UseCompactObjectHeaders",
                // The default table grows too late for the classes that a node loads; see
                // journal/design/restart-time.md.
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
            if (coreCount > 1 && heapMib > MIN_SMALL_REGION_HEAP_MIB && heapMib <= MAX_SMALL_REGION_HEAP_MIB) {
                options.add("-XX:G1HeapRegionSize=4m");
            }
        }
        boolean hasDefaultCollector = overrides.stream().noneMatch(MachineShare::selectsCollector);
        if (hasDefaultCollector && coreCount > 1) {
            options.addAll(G1_OPTIONS);
            if (processorCount < MIN_SHORT_PAUSE_CORE_COUNT) {
                options.addAll(SURVIVOR_OPTIONS);
                long youngMib = initialHeapMib * 3 / 10;
                if (processorCount >= MIN_PRE_TOUCH_CORE_COUNT) {
                    options.add("-XX:MaxGCPauseMillis=10");
                } else {
                    youngMib = Math.min(youngMib, MAX_UNTOUCHED_YOUNG_MIB);
                }
                if (hasDefaultHeap) {
                    options.add("-XX:NewSize=" + youngMib + "m");
                }
            }
        }
        if (coreCount <= 1) {
            ONE_CORE_OPTIONS.stream()
                    .filter(option -> hasDefaultCollector || !selectsCollector(option))
                    .forEach(options::add);
            if (isTunedForWholeCore(overrides)) {
                options.addAll(WHOLE_CORE_OPTIONS);
                // A replay fills the core, and would stay interpreted at the lower priority. See
                // journal/design/leadership-return.md.
                options.add("-XX:CompilerThreadPriority=" + (isRestart ? 5 : 10));
            }
        } else {
            options.add("-XX:CompileCommand=quiet");
            METHODS_WITHOUT_INLINING.forEach(pattern -> options.add("-XX:CompileCommand=dontinline," + pattern));
        }
        if (isSecondary) {
            options.add("-D" + SECONDARY_PROPERTY + "=true");
        }
        options.addAll(overrides);
        return options;
    }

    /** Returns whether the node has exactly one core, and {@code overrides} choose neither its heap nor its collector. */
    private boolean isTunedForWholeCore(List<String> overrides) {
        return coreCount == 1
                && overrides.stream().noneMatch(option -> option.startsWith("-Xmx") || selectsCollector(option));
    }

    private static boolean selectsCollector(String option) {
        return option.matches("-XX:\\+Use\\w+GC");
    }
}
