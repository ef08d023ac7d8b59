package io.postrider.bench.usage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the lines about shards from the log of a machine's nodes. */
final class NodeLog {
    /** The nodes share the standard error of this process. */
    static final Path OWN_FILE = Path.of("/proc/self/fd/2");

    private static final Pattern SHARD_LINE = Pattern.compile("(\\d{4}-\\S+T\\S+) .*? - ([Ss]hard \\d+: .*)");

    private NodeLog() {}

    /** Returns nothing unless {@code file} is a regular file. */
    static List<LogLine> readLines(Path file, Period period) throws IOException {
        if (!Files.isRegularFile(file)) {
            return List.of();
        }
        try (Stream<String> lines = Files.lines(file, StandardCharsets.ISO_8859_1)) {
            return lines.map(SHARD_LINE::matcher)
                    .filter(Matcher::matches)
                    .map(match -> new LogLine(
                            OffsetDateTime.parse(match.group(1)).toInstant().toEpochMilli(), match.group(2)))
                    .filter(line -> period.containsTime(line.epochMs()))
                    .toList();
        }
    }
}
