package io.postrider.script.remote;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemorySpaceTest {
    @TempDir
    Path root;

    @Test
    void otherSystemsHaveNoReader() {
        assertThat(MemorySpace.createReaders(root)).isEmpty();
    }

    @Test
    void limitOfAParentGroupAppliesAndItsPageCacheIsAvailable() throws IOException {
        writeFile("proc/meminfo", "MemTotal:   1000 kB\nMemFree: 1 kB\nMemAvailable:  600 kB\n");
        writeFile("proc/self/cgroup", "0::/pod/node\n");
        writeFile("sys/fs/cgroup/pod/node/memory.max", "max\n");
        assertThat(readSpace()).isEqualTo(new MemorySpace(1000 << 10, 600 << 10));

        writeFile("sys/fs/cgroup/pod/memory.max", "5000\n");
        writeFile("sys/fs/cgroup/pod/memory.current", "4900\n");
        writeFile("sys/fs/cgroup/pod/memory.stat", "anon 4000\ninactive_file 300\nactive_file 20\n");
        assertThat(readSpace()).isEqualTo(new MemorySpace(5000, 420));
    }

    @Test
    void containerOfVersion1HasItsGroupAtTheMountPoint() throws IOException {
        writeFile("proc/meminfo", "MemTotal: 1000 kB\nMemAvailable: 600 kB\n");
        writeFile("proc/self/cgroup", "5:cpu:/docker/1\n4:memory:/docker/1\n");
        writeFile("sys/fs/cgroup/memory/memory.limit_in_bytes", "5000\n");
        writeFile("sys/fs/cgroup/memory/memory.usage_in_bytes", "4900\n");
        writeFile("sys/fs/cgroup/memory/memory.stat", "active_file 1\ntotal_inactive_file 300\ntotal_active_file 20\n");

        assertThat(readSpace()).isEqualTo(new MemorySpace(5000, 420));
    }

    private MemorySpace readSpace() {
        return MemorySpace.readScarcest(MemorySpace.createReaders(root));
    }

    private void writeFile(String name, String text) throws IOException {
        Path file = root.resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, text);
    }
}
