package io.postrider.bench.usage;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the machine's counters from Linux; see proc(5) and the kernel's Documentation/block/stat.rst. */
final class SystemCounters {
    private static final Pattern SPACES = Pattern.compile(" +");
    private static final int WRITE_FIELD = 4;
    private static final int FLUSH_FIELD = 15;

    private final Path diskStatFile;
    private final @Nullable Path packetFile;

    /** Counts the packets of the interface that has {@code address}, because a tunnel would count them twice. */
    SystemCounters(Path dataDirectory, InetAddress address) throws IOException {
        NetworkInterface network = NetworkInterface.getByInetAddress(address);
        packetFile = network == null ? null : Path.of("/sys/class/net", network.getName(), "statistics/tx_packets");
        long device = (Long) Files.getAttribute(dataDirectory, "unix:dev");
        long major = (device >> 8) & 0xfff;
        long minor = (device & 0xff) | ((device >> 12) & 0xfff00);
        diskStatFile = Path.of("/sys/dev/block", major + ":" + minor, "stat");
    }

    Map<String, Long> readCounters() throws IOException {
        Map<String, Long> counters = new HashMap<>();
        for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
            if (line.startsWith("cpu ")) {
                long[] ticks = parseNumbers(line.substring(4));
                counters.put(Usage.USER, ticks[0] + ticks[1]);
                counters.put(Usage.KERNEL, ticks[2] + ticks[5] + ticks[6]);
                counters.put(Usage.IDLE, ticks[3]);
                counters.put(Usage.DISK_WAIT, ticks[4]);
                counters.put(Usage.STEAL, ticks[7]);
            } else if (line.startsWith("ctxt ")) {
                counters.put(Usage.CONTEXT_SWITCHES, parseNumbers(line.substring(5))[0]);
            }
        }
        if (packetFile != null) {
            counters.put(Usage.PACKETS, parseNumbers(Files.readString(packetFile))[0]);
        }
        // A file system in memory has no block device.
        if (Files.exists(diskStatFile)) {
            long[] fields = Arrays.copyOf(parseNumbers(Files.readString(diskStatFile)), FLUSH_FIELD + 1);
            counters.put(Usage.DISK_WRITES, fields[WRITE_FIELD]);
            counters.put(Usage.FLUSHES, fields[FLUSH_FIELD]);
        }
        return counters;
    }

    private static long[] parseNumbers(String text) {
        return SPACES.splitAsStream(text.strip()).mapToLong(Long::parseLong).toArray();
    }
}
