package io.postrider.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class MarkingTriggerTest {
    @Test
    void oldGarbageIsFreedWithoutFullCollection() throws Exception {
        assertThat(runWorkload("-XX:+UseG1GC"))
                .containsExactly(
                        "small old generation: false",
                        "garbage before the minimum interval: false",
                        "garbage: true",
                        "full collections: 0",
                        "unchanged live data: false");
    }

    @Test
    void otherCollectorsHaveNoTrigger() throws Exception {
        assertThat(runWorkload("-XX:+UseSerialGC")).isEmpty();
    }

    private static List<String> runWorkload(String collectorOption) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        collectorOption,
                        "-Xms2g",
                        "-Xmx2g",
                        "-XX:MaxTenuringThreshold=0",
                        "-Xmn16m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Workload.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        List<String> lines = process.inputReader().lines().toList();
        assertThat(process.waitFor()).isZero();
        return lines;
    }

    /** Stays far below G1's own marking threshold, and prints whether each state causes a request. */
    static final class Workload {
        private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();
        private static final List<byte[]> ARRAYS = new ArrayList<>();

        private Workload() {}

        static void main() throws InterruptedException {
            MarkingTrigger trigger = MarkingTrigger.create(0).orElse(null);
            if (trigger == null) {
                return;
            }
            System.out.println("small old generation: " + trigger.requestCycleIfDue(MINUTE_NANOS));

            retainArrays();
            ARRAYS.clear();
            System.out.println("garbage before the minimum interval: " + trigger.requestCycleIfDue(MINUTE_NANOS - 1));
            System.out.println("garbage: " + trigger.requestCycleIfDue(MINUTE_NANOS));
            waitUntil(() ->
                    HeapExpansion.findOldGeneration().orElseThrow().getUsage().getUsed() < 64 << 20);
            waitUntil(() -> ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption("G1PeriodicGCInterval")
                    .getValue()
                    .equals("0"));
            System.out.println("full collections: " + countFullCollections());

            retainArrays();
            System.gc();
            // The first call notices the previous cycle, which restarts the interval.
            System.out.println("unchanged live data: "
                    + (trigger.requestCycleIfDue(2 * MINUTE_NANOS) || trigger.requestCycleIfDue(4 * MINUTE_NANOS)));
        }

        /** Allocates 320 MiB, most of which is promoted. */
        private static void retainArrays() {
            for (int index = 0; index < 320 << 6; index++) {
                ARRAYS.add(new byte[16 << 10]);
            }
        }

        private static long countFullCollections() {
            return ManagementFactory.getGarbageCollectorMXBeans().stream()
                    .filter(collector -> collector.getName().equals("G1 Old Generation"))
                    .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                    .sum();
        }

        private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
            long deadlineNanos = System.nanoTime() + MINUTE_NANOS;
            while (!condition.getAsBoolean()) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new AssertionError("the condition did not hold within 60 s");
                }
                Thread.sleep(10);
            }
        }
    }
}
