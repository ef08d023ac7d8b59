package io.postrider.cli.cluster;

import io.postrider.protocol.model.Limits;
import io.postrider.protocol.topology.FailureDomain;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options with which a cluster is created. */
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
        try {
            return Limits.DEFAULT.withValues(limits);
        } catch (IllegalArgumentException exception) {
            throw new ParameterException(command, exception.getMessage());
        }
    }

    /** Throws a usage error unless {@code value} is null or in the inclusive range. */
    static void requireRange(CommandLine command, String name, @Nullable Number value, long minimum, long maximum) {
        if (value != null && (value.longValue() < minimum || value.longValue() > maximum)) {
            throw new ParameterException(
                    command, name + " is " + value + "; it must be from " + minimum + " to " + maximum);
        }
    }
}
