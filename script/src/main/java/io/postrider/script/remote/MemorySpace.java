package io.postrider.script.remote;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The memory of a machine or of a control group.
 *
 * @param availableBytes includes the page cache, which the kernel reclaims before it kills a process
 */
record MemorySpace(long totalBytes, long availableBytes) {
    private static final Pattern TOTAL = compileField("MemTotal:");
    private static final Pattern AVAILABLE = compileField("MemAvailable:");
    private static final Pattern RESIDENT = compileField("RssAnon:");
    private static final Pattern NUMBER = Pattern.compile("^(\\d{1,18})$");

    private static final List<CgroupVersion> CGROUP_VERSIONS = List.of(
            new CgroupVersion("0::", "sys/fs/cgroup", "memory.max", "memory.current", ""),
            new CgroupVersion(
                    ":memory:", "sys/fs/cgroup/memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_"));

    private record CgroupVersion(String marker, String mount, String limitFile, String usageFile, String statPrefix) {}

    /** Returns readers of the machine's memory and of each smaller limit on this process. There is none without Linux's files below {@code root}. */
    static List<Supplier<MemorySpace>> createReaders(Path root) {
        Path meminfo = root.resolve("proc/meminfo");
        long machineBytes = findNumber(TOTAL, readText(meminfo)) << 10;
        if (findNumber(AVAILABLE, readText(meminfo)) < 0) {
            return List.of();
        }
        List<Supplier<MemorySpace>> readers = new ArrayList<>();
        readers.add(() -> {
            long availableKib = findNumber(AVAILABLE, readText(meminfo));
            return new MemorySpace(machineBytes, availableKib < 0 ? machineBytes : availableKib << 10);
        });
        for (String line : readText(root.resolve("proc/self/cgroup")).lines().toList()) {
            for (CgroupVersion version : CGROUP_VERSIONS) {
                if (line.contains(version.marker() + "/")) {
                    Path mount = root.resolve(version.mount());
                    // A container sees its own group at the mount point, whatever the path.
                    for (Path group = mount.resolve(line.substring(line.indexOf('/') + 1))
                                    .normalize();
                            group != null && group.startsWith(mount);
                            group = group.getParent()) {
                        long limitBytes = findNumber(NUMBER, readText(group.resolve(version.limitFile())));
                        if (limitBytes > 0 && limitBytes < machineBytes) {
                            readers.add(createGroupReader(group, version));
                        }
                    }
                }
            }
        }
        return readers;
    }

    static MemorySpace readScarcest(List<Supplier<MemorySpace>> readers) {
        return readers.stream()
                .map(Supplier::get)
                .min(Comparator.comparingLong(MemorySpace::availableBytes))
                .orElseThrow();
    }

    /** Returns the anonymous memory of a process, or 0 if it has ended. */
    static long readResidentBytes(long processId) {
        return Math.max(0, findNumber(RESIDENT, readText(Path.of("/proc", Long.toString(processId), "status")))) << 10;
    }

    private static Supplier<MemorySpace> createGroupReader(Path group, CgroupVersion version) {
        Pattern active = compileField(version.statPrefix() + "active_file");
        Pattern inactive = compileField(version.statPrefix() + "inactive_file");
        return () -> {
            long limitBytes = findNumber(NUMBER, readText(group.resolve(version.limitFile())));
            long usedBytes = findNumber(NUMBER, readText(group.resolve(version.usageFile())));
            String statistics = readText(group.resolve("memory.stat"));
            long cacheBytes = findNumber(active, statistics) + findNumber(inactive, statistics);
            return limitBytes < 0 || cacheBytes < 0
                    ? new MemorySpace(Long.MAX_VALUE, Long.MAX_VALUE)
                    : new MemorySpace(limitBytes, limitBytes - usedBytes + cacheBytes);
        };
    }

    private static Pattern compileField(String name) {
        return Pattern.compile("^" + name + "\\s+(\\d{1,18})", Pattern.MULTILINE);
    }

    /** Returns -1 without a match. */
    private static long findNumber(Pattern pattern, String text) {
        Matcher matcher = pattern.matcher(text);
        return matcher.find() ? Long.parseLong(matcher.group(1)) : -1;
    }

    private static String readText(Path file) {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (IOException _) {
            return "";
        }
    }
}
