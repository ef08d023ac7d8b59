package io.postrider.script.v8;

import io.postrider.protocol.model.Limits;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The arguments of a worker process.
 *
 * @param maxHeapMib the limit of each isolate's heap
 * @param maxResidentMib the limit of the process, which also covers the content of typed arrays
 * @param largeResultBytes the size of results at which a batch ends, and above which the node must admit a single one
 * @param spareIsolateCount the isolates to create before the process reports that it is ready
 * @param isDedicated whether the process serves one connection at a time, and so needs no successor
 */
public record WorkerOptions(
        Path socketPath,
        Path libraryDirectory,
        int maxHeapMib,
        int maxResidentMib,
        Limits limits,
        long largeResultBytes,
        int spareIsolateCount,
        boolean isDedicated) {
    public List<String> formatArguments() {
        return Stream.of(
                        socketPath,
                        libraryDirectory,
                        maxHeapMib,
                        maxResidentMib,
                        limits.maxMessageBytes(),
                        limits.maxNestingDepth(),
                        limits.maxNameBytes(),
                        limits.maxBriefcaseBytes(),
                        limits.handlerTimeoutMs(),
                        limits.maxOutboxBytes(),
                        largeResultBytes,
                        spareIsolateCount,
                        isDedicated)
                .map(Object::toString)
                .toList();
    }

    /** Returns the limits that a worker process enforces. */
    public static Limits selectLimits(Limits limits) {
        return limits.withValues(Map.of("maxBacklogBytes", 1L, "idleChannelMinutes", 1L));
    }

    static WorkerOptions parseArguments(String[] arguments) {
        Limits limits = new Limits(
                Integer.parseInt(arguments[4]),
                Integer.parseInt(arguments[5]),
                Integer.parseInt(arguments[6]),
                Integer.parseInt(arguments[7]),
                Integer.parseInt(arguments[8]),
                0,
                Long.parseLong(arguments[9]),
                0);
        return new WorkerOptions(
                Path.of(arguments[0]),
                Path.of(arguments[1]),
                Integer.parseInt(arguments[2]),
                Integer.parseInt(arguments[3]),
                limits,
                Long.parseLong(arguments[10]),
                Integer.parseInt(arguments[11]),
                Boolean.parseBoolean(arguments[12]));
    }
}
