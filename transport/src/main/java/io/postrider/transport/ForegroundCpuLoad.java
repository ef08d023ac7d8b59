package io.postrider.transport;

import com.sun.management.OperatingSystemMXBean;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.regex.Pattern;

/**
 * The busy fraction of a one-core Linux machine, without the time of low-priority threads such as a node's compilers.
 * Those use whatever time is left, so larger batches would only add latency.
 */
final class ForegroundCpuLoad {
    private static final Path STAT_FILE = Path.of("/proc/stat");
    private static final Pattern SEPARATOR = Pattern.compile(" +");

    /** The columns are user, nice, system, idle, iowait, irq, softirq and steal. Later ones are included in these. */
    private static final List<Boolean> IS_BUSY_BY_COLUMN = List.of(true, false, true, false, false, true, true, true);

    private long previousBusyTicks;
    private long previousTotalTicks;

    /** Returns a source of the load since its previous call. On other machines it is the JVM's figure for all threads. */
    static DoubleSupplier createSupplier() {
        if (isOneCoreLinuxMachine()) {
            return new ForegroundCpuLoad()::readLoad;
        }
        return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())::getCpuLoad;
    }

    /** Returns the load between the previous call and {@code statLine}, which is the first line of /proc/stat. */
    double computeLoad(String statLine) {
        String[] columns = SEPARATOR.split(statLine, -1);
        long busyTicks = 0;
        long totalTicks = 0;
        for (int index = 0; index < IS_BUSY_BY_COLUMN.size(); index++) {
            long ticks = Long.parseLong(columns[index + 1]);
            totalTicks += ticks;
            busyTicks += IS_BUSY_BY_COLUMN.get(index) ? ticks : 0;
        }
        double load = (double) (busyTicks - previousBusyTicks) / Math.max(1, totalTicks - previousTotalTicks);
        previousBusyTicks = busyTicks;
        previousTotalTicks = totalTicks;
        return load;
    }

    private double readLoad() {
        try (BufferedReader reader = Files.newBufferedReader(STAT_FILE)) {
            return computeLoad(reader.readLine());
        } catch (IOException _) {
            // The process may be out of file descriptors. The JVM also reports an unknown load as negative.
            return -1;
        }
    }

    private static boolean isOneCoreLinuxMachine() {
        try {
            // The file has one line for the total and one for each processor.
            return Files.readAllLines(STAT_FILE).stream()
                            .filter(line -> line.startsWith("cpu"))
                            .count()
                    == 2;
        } catch (IOException _) {
            return false;
        }
    }
}
