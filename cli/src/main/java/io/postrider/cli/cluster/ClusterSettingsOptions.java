package io.postrider.cli.cluster;

import io.postrider.protocol.model.Limits;
import io.postrider.protocol.topology.FailureDomain;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options that are fixed when a cluster is created. */
final class ClusterSettingsOptions {
    @Option(
            names = "--allow-java-handlers",
            description = "Allow handler groups written in Java, which are not sandboxed.")
    boolean allowJavaHandlers;

    @Option(
            names = "--failure-domain",
            paramLabel = "machine|site",
            description = "What the replicas of a shard must not share (default: machine).")
    @Nullable
    FailureDomain failureDomain;

    @Option(
            names = "--limit",
            paramLabel = "NAME=VALUE",
            description = {
                "Change a limit: maxMessageBytes, maxNestingDepth, maxNameBytes, maxBriefcaseBytes, "
                        + "handlerTimeoutMs, maxBacklogBytes, maxOutboxBytes or idleChannelMinutes."
            })
    private Map<String, Long> limits = new LinkedHashMap<>();

    /** Returns null if no limit is given. */
    @Nullable
    Limits createLimits(CommandLine command) {
        if (limits.isEmpty()) {
            return null;
        }
        Limits defaults = Limits.DEFAULT;
        LimitReader reader = new LimitReader(command, new TreeMap<>(limits));
        Limits result = new Limits(
                (int) reader.takeLimit("maxMessageBytes", defaults.maxMessageBytes(), 64 << 20),
                (int) reader.takeLimit("maxNestingDepth", defaults.maxNestingDepth(), 256),
                (int) reader.takeLimit("maxNameBytes", defaults.maxNameBytes(), 1024),
                (int) reader.takeLimit("maxBriefcaseBytes", defaults.maxBriefcaseBytes(), 1 << 30),
                (int) reader.takeLimit("handlerTimeoutMs", defaults.handlerTimeoutMs(), 3_600_000),
                reader.takeLimit("maxBacklogBytes", defaults.maxBacklogBytes(), 1L << 40),
                reader.takeLimit("maxOutboxBytes", defaults.maxOutboxBytes(), 1L << 40),
                (int) reader.takeLimit("idleChannelMinutes", defaults.idleChannelMinutes(), 10_000_000));
        if (!reader.unread().isEmpty()) {
            throw new ParameterException(
                    command, "unknown limit " + reader.unread().keySet());
        }
        return result;
    }

    /** Throws a usage error unless {@code value} is null or in the inclusive range. */
    static void requireRange(CommandLine command, String name, @Nullable Number value, long minimum, long maximum) {
        if (value != null && (value.longValue() < minimum || value.longValue() > maximum)) {
            throw new ParameterException(
                    command, name + " is " + value + "; it must be from " + minimum + " to " + maximum);
        }
    }

    private record LimitReader(CommandLine command, Map<String, Long> unread) {
        long takeLimit(String name, long defaultValue, long maximum) {
            Long value = unread.remove(name);
            requireRange(command, name, value, 1, maximum);
            return value == null ? defaultValue : value;
        }
    }
}
