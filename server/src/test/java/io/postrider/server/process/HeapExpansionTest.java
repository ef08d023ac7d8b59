package io.postrider.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapExpansionTest {
    @ParameterizedTest
    @CsvSource({
        "-XX:+UseG1GC, 70, 0 40 0",
        // The JVM refuses a MinHeapFreeRatio above MaxHeapFreeRatio.
        "-XX:+UseG1GC, 30, 0 30 0",
        "-XX:+UseSerialGC, 70, 20 20 20"
    })
    void heapExpandsOnlyWhileLiveDataNeedsIt(String collector, int maxFreePercent, String expectedPercents)
            throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        collector,
                        "-Xms64m",
                        "-Xmx64m",
                        "-XX:MinHeapFreeRatio=20",
                        "-XX:MaxHeapFreeRatio=" + maxFreePercent,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Workload.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();

        assertThat(process.inputReader().lines()).containsExactly(expectedPercents.split(" "));
        assertThat(process.waitFor()).isZero();
    }

    /** Prints {@code MinHeapFreeRatio} with little live data, with half of the heap live, and with little again. */
    static final class Workload {
        static byte[] liveData;

        private Workload() {}

        static void main() {
            HeapExpansion expansion = new HeapExpansion();
            for (int byteCount : new int[] {0, 32 << 20, 0}) {
                liveData = new byte[byteCount];
                System.gc();
                expansion.updateFreeRatio();
                System.out.println(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                        .getVMOption("MinHeapFreeRatio")
                        .getValue());
            }
        }
    }
}
