package io.postrider.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class CompilerPriorityTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void onlyMatchingThreadsGetTheNiceValue() throws Exception {
        int initialNiceness = readOwnNiceness();
        CompilerPriority priority = new CompilerPriority(Map.of("test-compiler", 19));
        priority.updateThreads();
        priority.updateThreads();
        FutureTask<Integer> compiler = new FutureTask<>(() -> {
            priority.updateThreads();
            // Only a privileged process could lower the nice value again.
            new CompilerPriority(Map.of("test-compiler", 18)).updateThreads();
            return readOwnNiceness();
        });

        Thread.ofPlatform().name("test-compiler-thread-1").start(compiler);

        assertThat(compiler.get()).isEqualTo(19);
        assertThat(readOwnNiceness()).isEqualTo(initialNiceness);
    }

    private static int readOwnNiceness() throws IOException {
        String stat = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17]);
    }
}
