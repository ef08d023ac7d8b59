package io.postrider.server.process;

import java.time.Duration;
import java.util.stream.Stream;

/** Reads the CPU time of this process and of its running children, which are the handler workers. */
final class ProcessTreeTime {
    private ProcessTreeTime() {}

    /** Scans all processes of the machine, which takes milliseconds. */
    static long readCpuTimeNs() {
        return Stream.concat(
                        Stream.of(ProcessHandle.current()),
                        ProcessHandle.current().children())
                .flatMap(process -> process.info().totalCpuDuration().stream())
                .mapToLong(Duration::toNanos)
                .sum();
    }
}
