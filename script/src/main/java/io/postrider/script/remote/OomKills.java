package io.postrider.script.remote;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Tells whether the kernel's out-of-memory killer, whose signal is an ordinary SIGKILL, may have acted since construction. */
public final class OomKills {
    private final Optional<String> initialCounter = readCounter();

    public boolean mayHaveOccurred() {
        return initialCounter.isEmpty() || !initialCounter.equals(readCounter());
    }

    /** The counter includes kills at the limit of a cgroup. */
    private static Optional<String> readCounter() {
        try {
            return Files.readAllLines(Path.of("/proc/vmstat")).stream()
                    .filter(line -> line.startsWith("oom_kill "))
                    .findFirst();
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
